# A restarted replica counted time from clocks that the voters showed to be behind

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** Seed 106 of the simulator's plain storms, at 29b0a078. It failed in the test of a planted bug, but stalls without that too.

**How it showed.** The replicas' clocks were 36 s behind from before the first epoch, and the voters' were right. When the replicas' were set right, the shard refused requests as it does for a false leap, which lasts five minutes.

**A wrong guess.** It looked like [a cluster that starts with old clocks](cluster-starts-with-old-clocks.md), for which there is no fix. But there no clock has ever shown the right time, and here nine voters had.

**Cause.** A node [begins its count of time](monotonic-clocks-deny-true-time.md) only if no wall clock that it hears is over 10 s ahead. The first lives of the replicas heard the voters, and rightly had no count.
Each replica then restarted, heard its peers within 5 ms, and began to count before the first voter had replied. Nothing looked at that count again.

**Fix.** When a node first hears the voters, it drops a count that it would not have begun at that moment. One that denies a leap by then stands.

**Rejected.** Beginning no count until a voter is heard. A node that cannot reach the voters would then deny no false leap.

**Tests.** The scenario `rule-5-replica-restarts-among-old-clocks`, which failed before the fix. Seed 106 passes at 29b0a078 with the fix added.

**Cost.** A node that first hears the voters while one of their clocks is far ahead now has no count until that clock is right, as was already so for one that heard them first.
A node that hears no voter from its start until after the correction still denies it, for five minutes or until `recover accept-time`.
