# A wiped witness with a closed stretch blocked `accept-loss`

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of the code, which the simulator then bore out.

**How it showed.** A witness lost its disk after its stretch had been closed, and came back blank. The only member replica was then destroyed.
`accept-loss` said for ever that the retired replica was still fetching.

**Cause.** No report shows a closed stretch. The command took a witness to have it if its log ended later, but a blank standby soon skips to the end of the log.

**Fix.** A replica testifies which sources have told it that they lack its next entry. The command does not wait for a closed stretch of those. It still waits for a witness that has not said so.

**Tests.** The scenario `wiped-witness-with-a-closed-stretch-blocks-a-loss`. It was not staged on real processes.

**Cost.** None.
