# Voters whose clocks were once set back deny no later leap

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** The second independent test of the voters' denial of leaps. Release 0.3 has it too.

**How it showed.** All wall clocks were a day behind for 3 s, and were set right. Later they all leapt ahead, and the members restarted during that leap. The voters had run on, but
denied nothing. Held money was spent, and the shard stopped once the clocks were right.

**Cause.** A voter had one count, and began it again as soon as its wall clock was earlier than its start. After the correction that count was older than the log, and so had no say.
A voter that had started behind, and had just been set right, had the same fault.

**Fix.** A voter cannot tell on which side of a step its clock was right: this case looks just like [that of voters which once were ahead](voters-that-once-were-ahead-deny-no-leap.md). So it counts on from both sides, and tells up to four counts.
If a node's log refutes the first, the node takes the earliest of the others that the log leaves open.

**Rejected.** Letting a refuted count deny the leap anyway. Hosts that all boot with old clocks, and are then set right, would wait 5 minutes after every power cut.

**Tests.** `time/voters_that_stepped_back_deny_no_leap.py`. The model `leaps.rs` now also sets the clocks back.

**Cost.** None on a request's path. If a clock shows more than four different times before any leap has lasted, the voter forgets the later ones.
