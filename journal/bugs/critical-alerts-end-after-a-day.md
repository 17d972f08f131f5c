# Three critical alerts ended after a day, or never began

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the programs that a cluster depends on.

**How it showed.** `VotersFew`, `NoEdgeReady` and `NoArchiver` ended after 24 hours with nothing mended, and a false `NotServing` took their place. For an archiver that
had never been scraped, that was so from the start.

**Cause.** A process that is down exports nothing, and the rules knew its role only from the last day's metrics.

**Fix.** The recording rule `clockwork:role` carries each target's latest role forward for as long as it is a target. One that has never answered gets its role from its
job's name.

**Tests.** `outside/critical_alerts_end_after_a_day_or_never_begin.py`, which runs the rules over 25 hours of real pages.

**Cost.** A target that has never answered, in a job that it shares with the nodes, has no role, and raises only `ClockworkNodeDown`.
