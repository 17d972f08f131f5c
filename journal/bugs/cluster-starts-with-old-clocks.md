# A cluster that starts with old clocks denies their correction

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** Seed 7200000185 of the simulator.

**How it showed.** A cluster started with most clocks 97 s behind. When they were set right, every member refused requests, and the run failed the check of progress.

**Cause.** Since [the fix for short leaps](short-leap-of-every-wall-clock.md), a leap that no monotonic clock has seen waits for five minutes.
Neither the log nor any clock had ever shown the right time, so the correction looks just like a bad time server's leap.

**Fix.** None. [Three similar stalls](monotonic-clocks-deny-true-time.md) were fixed with what the log or some clock had shown, and here there is no such evidence.
Take the same run, and call the true time 97 s earlier. The cluster now starts with right clocks, and a bad time server puts them all ahead. Every process reads the same clocks, disks and messages in both runs.
A rule that follows the correction in the first thus follows the leap in the second, where holds expire early and the shard stops once the clocks are right. So the shard refuses, and `status` says why. `recover accept-time` ends the wait: with that command added, the scenario passes.

**Rejected.**

- Following any step while the log is empty. Nothing could expire, but one entry that is eight days ahead stops the shard for eight days.
- Asking the kernel whether its clock had been synchronized. The first time server that it hears may be the bad one.
- Starting the units after `time-sync.target`. Where that target waits for a time server, a host that reaches none would start no node.

**One shard alone.** Seed 957 (`--spares false`, at 256a4cbd) showed the same for one shard of three. Its first entry came while every clock was 25 minutes behind, and then every process restarted.
The other shards' logs had shown the right time, but that is no evidence either. In the mirrored run those shards began during a false leap, the third began with right clocks, and the leap returns.

**Tests.** The scenario `rule-5-cluster-starts-with-old-clocks` is expected to fail.
About one random run in 2,000 met this stall and failed the campaigns, whichever change had shifted the seeds. The simulator's operator now runs `recover accept-time` for a shard whose first entry came while its clocks and most voters' were over 10 s behind, and for no other. A first version left out the voters, and would have hidden a stall that can be fixed.
A second went on for the rest of the run. The operator now stops once the shard has applied an entry within 10 s of the true time.
That excuses this wait, and fixes nothing. Such a shard must still recover after the command.

**Cost.** None.

**Fixed at the root.** Since version 17, [slots no longer tell the date](../decisions/slots-and-the-calendar.md). The correction still looks like a false leap, but waiting no longer costs service. The shard serves, and a gap of 97 s closes after 49 s. The scenario `rule-5-cluster-starts-with-old-clocks` holds. A cluster keeps the old behaviour until its upgrade is finalized.
