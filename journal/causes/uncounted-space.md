# Something took space that no budget counted

**Cause.** Backlogs, old states, saved entries, second checkpoints and the logs of a split's children were each added for one rare case. The budgets and the checks for room did not know of them, or a size was fixed when its folder was made.

**What holds now.** [A data folder's files](../../docs/internals/storage.md) each have a budget, which `init` sets aside and commands check.

## The bugs

- [A backlog stayed on the disk during a copy beside a replica's own files](../bugs/backlog-outlives-its-log.md)
- [A copy beside a retired replica's files overran `disk_budget`](../bugs/no-room-for-a-copy-beside.md)
- [A late reversal took a full shard beyond its memory, and then no checkpoint or backup of it loaded](../bugs/late-reversal-makes-checkpoints-unloadable.md)
- [A node could outgrow a machine that it had accepted](../bugs/memory-beyond-the-budgets.md)
- [A slow recruit filled the disk of the only replica](../bugs/recruit-fills-its-sources-disk.md)
- [An import from a machine whose clock was 5 s slow filled `id_memory`](../bugs/import-with-a-slow-clock-fills-id-memory.md)
- [Expired holds had a new one declined as `ledger_full`](../bugs/expired-holds-decline-a-new-one.md)
- [No disk was set aside for what a witness saves](../bugs/no-disk-for-saved-entries.md)
- [Raising `disk_budget` kept a node from starting](../bugs/raised-disk-budget-keeps-a-node-from-starting.md)
- [Raising `witness_bytes` had no effect](../bugs/raised-witness-bytes.md)
- [Splits filled the disks of all witnesses](../bugs/split-fills-the-witnesses-disks.md)
- [The old states that are kept for a lost feed had no place in the disk's budget](../bugs/old-states-take-no-room.md)
- [Two splits each found room for a witness, and together had none](../bugs/two-splits-fill-the-witnesses-disks.md)
- [`init` sized a witness's log for the wait, and not for the copy](../bugs/witness-sized-for-the-wait-only.md)
