# A dead shard fails lookups of a healthy shard's payment

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** While one shard was down, `lookup --through` and Python's `through` failed for a payment on another, and so did the edge's search by ID if the dead shard had account 0.

**Cause.** The first two waited for every shard. The search gave up at once when its read of account 0 failed.

**Fix.** The search now waits for the payment all the same, and fails only if that does not come. The other two are also content once the account has a change in that slot, and its shard is archived up to this machine's time.
They may have no cluster to ask for its present slot, and the account's change alone would not do: a busy payee has one in every slot, and may still lack the credit of another shard's transfer.

**Test.** `archive/dead_shard_fails_lookups_of_a_healthy_shards_payment.py`. Python calls the same function as `lookup`.
