# An etcd that was restored from a snapshot forked the shard

Severity: lost data. Status: fixed.

All three members were restored from a snapshot of an epoch with `r0s0` and the witness `spare0`, after `r0s0` had gone on with `spare1`. `r1s0` then started, caught up with `spare0` and won the next epoch again. The same 1,000 was spent twice.

**Cause.** A restored etcd has the same IDs and begins again at term 2, which is the term that the values of a young etcd name. So the old value was sure. The only check was whether the caller had seen most members close a stream. A process that started later had not. Neither had one whose streams had timed out in a partition, which forked a shard too.

**Fix.** A caller relies on a value only if it saw it being written, and has lost no stream to the member that shows it since. Any other writes its swap in doubt (`etcd/watch.rs`).

**Tests.** `a_swap_in_etcd_is_in_doubt_if_its_caller_has_not_seen_the_last_one_written`, and on real processes `etcd_member_with_an_old_folder_forks_the_shard.py restarted`.

**Cost.** With etcd, a swap by a replica that has just started, or that has lost a stream since the last swap, takes one round of vouching more. It waits if a replica and enough spares to serve with it are silent.
