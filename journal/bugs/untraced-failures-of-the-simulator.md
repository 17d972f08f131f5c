# Failures of the simulator that nobody has traced

Severity: stalls. Status: open. Date: 2027-01-09.

**Who found it.** The simulator.

**How it showed.** At 15e03a38, the seeds 9100226 and 54170049 fail.

**Cause.** It is not known. They look like [a cluster that starts with old clocks](cluster-starts-with-old-clocks.md). 691e1c68 changed the course of every run, so a seed that passes later shows no fix.

**Tests.** There is no scripted scenario yet.
