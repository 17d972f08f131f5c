# `init` sized a witness's log for the wait, and not for the copy

Severity: stall. Status: fixed.

Found by reading. A witness keeps its log until the lost replica has been replaced, so at the peak it would have filled two minutes early, and its shard would have refused payments.

**Cause.** The size covered only `replace_after_millis`.

**Fix.** It covers the wait, the copy, and half the copy again. `init` warns of a smaller value, and says if no spare can hold a replica.

**Test.** `a_witness_outlasts_the_wait_and_the_copy_at_the_peak` in `crates/clockwork/src/sizing.rs`.

**Cost.** For Kestrel's load, a spare's logs take 40 GiB instead of 10 GiB, and eight shards need disks of about 100 GiB instead of 64 GiB.
