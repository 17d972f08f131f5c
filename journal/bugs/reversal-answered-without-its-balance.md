# A full reversal was answered without its balance at the start of an outage

Severity: wrong answer. Status: fixed on 2027-01-08.

**How it showed.** The audit's `apis_through_an_outage_2x1` (seed 187794970, rate 3,000, on a busy machine) had a reversal that got `00` after two seconds, without field 54.

**Cause.** A full reversal names no currency, so the edge read the account's for field 54 after the decision. When the cluster stopped in between, it left the field out.

**Fix.** It reads the currency first. If that fails, nothing has been sent, and the message gets `91`. No test stops a cluster in that very gap, which no longer exists.

**Also found.** In the same run, the audit's wait for the archive gave up at its first 503, while a new archiver had yet to take over a killed one's shard. That status means to try again, and now the audit does.
