# A dead shard takes the room for transfers between others

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of transfers, on real processes.

**How it showed.** With one shard down, a payroll of 40,000 ran against 64 MiB of `account_memory`. Transfers within the healthy shard were then `overloaded` for as long as the other stayed down.

In another run, a paying shard failed at the peak of a burst. A transfer within the healthy shard was then debited and not credited. That showed in 3 of 3 runs with 16 MiB, and at 1 of 20 failures with 64 MiB.

**Cause.** All shards share one budget for debts and one table of receipts (`crates/ledger/src/transfers/mod.rs`). Debts to a dead shard can take all of the first. A dead payer's receipts can fill the second, and only that payer can release them.

**Proposed fix, untried.** Keep room in both for each range of buckets. A receipt that may still be asked for must never be dropped.

**Tests.** `transfers/dead_payers_shard_strands_transfers_between_others.py` and `transfers/dead_shard_stops_transfers_between_others.py` are expected to fail.
