# A cluster that starts with old clocks denies their correction

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** Seed 7200000185 of the simulator.

**How it showed.** A cluster started with most clocks 97 s behind. When they were set right, every member refused requests, and the run failed the check of progress.

**Cause.** Since [the fix for short leaps](short-leap-of-every-wall-clock.md), a leap that no monotonic clock has seen waits for five minutes.
Neither the log nor any clock had ever shown the right time, so the correction looks just like a bad time server's leap.

**Fix.** None. [Three similar stalls](monotonic-clocks-deny-true-time.md) were fixed with what the log or some clock had shown, and here there is no such evidence.
To follow this step would be to follow a false one too. `recover accept-time` ends the wait: with that command added, the scenario passes.

**Tests.** The scenario `rule-5-cluster-starts-with-old-clocks` is expected to fail.

**Cost.** None.
