# A clearing run that began in an outage gave up after ten seconds

Severity: stall. Status: fixed.

**How it showed.** The outside check of the promises found it. Under random faults, `clear` was started while its shard stalled for 20 s, and ended with "no node is serving" (seed 156668831). Its guide promises a minute. The next run posted the file.
A failure with seed 74733006 left no log. That seed was run again on the same build, and showed this one.

**Cause.** The minute was for requests. The first connection had a gateway's limit of ten seconds.

**Fix.** `clear`, `import` and `card import` wait a minute for a node too.

**Test.** `a_run_that_begins_in_an_outage_waits_longer_than_a_gateway_does` in `command_line/clear.rs`.

**Cost.** With a cluster that is stopped, or wrong addresses, their error comes after a minute.
