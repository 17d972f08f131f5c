# Two failures of the simulator that were long untraced

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seeds 9100226 and 54170049 at 15e03a38.

**How it showed.** Once the faults had ended, both shards refused requests, as their wall clocks had leapt by 12 s. The runs failed the check of progress.

**Cause.** Every wall clock was set back by 12 s before the shards' first epochs: 51 ms after the start in one run, and 5 ms in the other. The logs began at that time, and the members denied its correction.

The clocks had been right for those first milliseconds, but nobody counts time before its shard's first epoch. So the proof of that bug does not cover these runs: the nodes could have remembered what they had heard. That was not built, as it helps only if the step falls between a new cluster's start and its first epoch.

**Wrong guess.** It is not [the count that began before the voters were heard](count-begins-before-the-voters-are-heard.md). With that fix, a script that sets every clock back 4, 20 or 48 ms after the start still stalls. After 300 ms it does not.

**Fix.** None. `recover accept-time` ends the wait: both seeds pass at 15e03a38 once the simulator's operator runs it.

**Tests.** The scenario `rule-5-cluster-starts-with-old-clocks` is expected to fail.

**Cost.** None.

On 2027-01-10 [slots stopped telling the date](../decisions/slots-and-the-calendar.md), so nobody denies a correction any more, and that scenario passes. The two seeds cannot be replayed, as the random streams have changed.
