# `archive --until-now` stalls its own shards while it waits for another

Severity: stall. Status: fixed on 2027-01-08, before any release.

**Cause.** Its readers stopped at the barrier, but it kept their shards. If another archiver's shard died before its archive got there, it waited for ever, and the feeds of its own shards filled.

**Fix.** Its readers go on until it ends. It also asks the others' shards, and so fails when one has not served for a minute.

**Test.** `test_until_now_goes_on_with_its_own_shard_while_it_waits_for_one_that_has_died`. It does not wait for that minute.
