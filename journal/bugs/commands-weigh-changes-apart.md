# Each command had its own idea of a harmless change

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of the commands' checks, side by side.

**How it showed.** These were read in the code, and not staged on real processes.

- `drain` counted processes where the nodes count machines. So it began to drain a witness whose only standby was on the replica's machine, and that drain could not end.
- `voter remove` took a sound one of five voters beside a dead one. The next failure would have ended the quorum.
- `voter replace` and `voter remove` took a voter for dead if only the operator missed it, and said to keep it off, even if the quorum rested on it.
- Both counted the voters of the operator's file, and not the seats.

**Cause.** The checks were in four files, mixed with calls, where no test without processes could reach them.

**Fix.** `protocol::change::weigh` decides for `drain`, `restart`, `move`, `replica add` and `remove`, and `voter replace` and `remove`. One function gathers what it needs, and words its refusals.
Three checks stay apart: that for the last router is a protocol between rival commands, that for the older feed reads whole files, and that for sites belongs to the cluster file. `restart` still waits for a whole cluster as well, which is stricter.

**Tests.** Three in `protocol/src/membership/change.rs`. The scenario `drain-is-weighed-as-the-nodes-decide` compares its verdicts with what simulated nodes then do. The commands' own tests are unchanged.

**Cost.** A refusal to stop a voter comes after 4 s, in which the others may come to miss it.
