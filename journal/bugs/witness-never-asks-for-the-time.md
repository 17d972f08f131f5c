# A witness never asked the arbiter for the time

Severity: stall. Status: fixed.

**How it showed.** While a witness stood in, one clock that was a minute behind made every request end as `unknown`, although the shard said that it served.

**Cause.** Only closing a slot asked for the arbiter's clock, and a witness closes none. After 3 s it had two clocks, went by the earlier, and confirmed nothing.

**Fix.** A witness in an open epoch asks whenever a replica would.

**Test.** The scenario `rule-5-witness-asks-for-the-time`.

**Cost.** Two reads a second at the arbiter while clocks disagree.
