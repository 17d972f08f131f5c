# `wait` and `status` passed a spare that no replica could use, beside another

Severity: false all-clear. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cluster had three replicas and two spares, and a firewall dropped one spare's datagrams. `wait` exited 0, and `status` had no note. Two crashes then stopped the shard.

**Cause.** Both asked only whether the shard had some standby. They took the other spare's own word that it stood by.

**Fix.** Every spare that says it stands by for a shard must be a standby of each of its replicas. `wait` names the two that miss each other, and `status` has a note.

**What is left.** `ClockworkNoSpareLeft` fires only for the last spare, as documented. No trial covers the path between two spares, and it takes two more failures for that to matter.

**Tests.** `operating/one_of_two_spares_is_cut_off_unseen.py`.

**Cost.** None.
