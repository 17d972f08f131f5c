# A restored etcd seemed sure to readers, so a replica with an old disk was believed

Severity: lost data. Status: fixed.

**How it showed.** A tester of the core found it on real processes at d9d9461a, in four runs of four in which etcd came back to its old term. All members of etcd were restored from a snapshot, and one of three replicas
came back with its folder of that time. With two processes that had been paused, it won an epoch for the second time, and the same 1,000 was paid twice.

**Cause.** [The earlier fix](restored-etcd-forks-the-shard.md) put only swaps in doubt. A read of the restored value was still sure, so the replica later vouched as one that had kept running.

**Fix.** A value also names the runs of the members, and is sure only while most members show it in those runs (`etcd/run.rs`). A guard adds its own run to each reply. Any other etcd is asked for `process_start_time_seconds` in its metrics.

**Tests.** `a_value_of_this_term_is_sure_only_while_most_members_have_kept_running`, and on real processes `restored_etcd_clears_an_old_disk.py`.

**Cost.** The first line of a value in etcd is longer. A member without a guard is asked for its metrics after each new stream. After a member has restarted, a node writes the value again. If another member fails before that, a doubt begins half a second later.

**What failed.** At first one such member was enough, which [a frozen leader defeated](frozen-etcd-leader-and-an-old-member.md). And a proxy that hung up on the request for metrics made etcd unreachable,
which `members_that_give_no_metrics_can_still_be_read` now tests. A tester of the fix found both.

**Limit.** An etcd that is reached without a guard, and whose URLs give no metrics, has only the earlier fix. So has one behind a proxy whose streams outlive a member's restart, by reading.
