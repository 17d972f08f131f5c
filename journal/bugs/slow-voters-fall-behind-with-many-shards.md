# With 256 shards and slow disks, restarted voters were never named

Severity: stall. Status: fixed on 2027-01-08.

**How it showed.** Only voters ran, with 257 chains, and a preloaded library delayed each sync. All were killed and started again. The machine was shared and busy, and each figure is one run.

| Voters | Sync | Named, before | Named, after |
| --- | --- | --- | --- |
| 3 | 20 ms | 111 chains in 25 s | all in 1.1 s |
| 5 | 10 ms | 16 to 38 chains in 25 s | all in 1.3 s |
| 3 | 60 ms | none in 25 s, even with only one voter restarted | all in 1.0 s |

Until then a quorum took more voters, so with three, one dead machine would have stopped its shards.

**Cause.** A connection sent its queue in order, 32 requests to a sync, and every proposer added its request again each 50 ms. The queue grew faster than it drained, so replies came after their calls had been given up.
The simulator and the register's own tests have no such queue, and the first measurement had fast disks.

**Fix.** A message has the latest request of each chain, and room for all chains. A longer timeout would only have moved the limit.

**What remains.** A swap has two syncs in a row, and a call has 500 ms. With every voter's syncs taking 100, 200, 300 and 420 ms, a failover took 0.8, 2.4, 5.2 and 24.9 s, of which 0.5 s is detection. At 700 ms there was none in 25 s.

**Test.** `one_message_has_the_latest_step_of_every_chain_and_the_survey` covers the message. No test slows a real disk, as it would assert on speed.

The slow failover was [fixed later](slow-voters-never-fail-over.md).
