# An epoch left out the joiner that it was sealed for

Severity: stall of a replica. Status: fixed. Date: 2027-01-09.

**Who found it.** Random runs of the simulator (seeds 5200000171, 5200000690 and 5200000809 of `sites`).

**How it showed.** Long after the last fault, a member sealed for a replica that had caught up, and the next epoch was without it. That doubled its wait of
5,000 slots.

**Cause.** A path stays poor for 10,000 slots after its last strike, and each member keeps its own count. One sealed for the joiner, and a proposer that still
found the path poor left it out. Our first guess, that the second member applied its own back-off, was wrong: it knew why the epoch was sealed.

**Fix.** A proposer leaves out a joiner that the epoch was sealed for only if the path is failing now.

**Tests.** The scenario `joiner-is-forgiven-by-one-member-only`.

**Cost.** A replica with one link that fails now and then may be taken back sooner, and evicted again.
