# A frozen leader of etcd and one member with an old folder forked the shard

Severity: lost data. Status: fixed.

**How it showed.** A tester of the other fixes for etcd found it on real processes, at d9d9461a and at bc194be2, with an election timeout of 1,000 ms. A replica and etcd's leader froze together. The other members elected a leader, and the shard went on.
One of them then came back with its folder of the old term, and reached only the frozen side. That woke, won the same epoch again, and paid the same 1,000.

**Cause.** The old leader still led its term, and had a majority again. Most members showed the old value, and one of them had kept running, which was all that [the first fix](restored-etcd-clears-an-old-disk.md) asked.

**Fix.** A value is sure only if most members show it in runs that it names. Any later swap was on most members too, so one that has kept running would have it (`etcd/run.rs`).

**What failed.** A tester of this fix found two faults in it on real processes. A member whose metrics could not be read counted as one that had kept running, which brought the fork back for an etcd without guards.
And a swap named only the runs that its caller knew, so a witness that heard other members doubted every new epoch. `a_member_that_does_not_tell_its_run_has_not_kept_running` and
`a_write_keeps_the_runs_that_its_caller_does_not_know` test the corrections.

**Tests.** `a_value_of_this_term_is_sure_only_while_most_members_have_kept_running`, and on real processes `frozen_etcd_leader_and_an_old_member.py`. `etcd_members_restart_in_turn_without_a_doubt.py` shows that followers may still restart in turn.

**Cost.** Each restart of a member costs one write for each shard. Without guards, a member counts for a node only while that can read its metrics. If it cannot, and another member dies, that node doubts every epoch,
and its shard can stop until either is mended. A tester showed that with a proxy that reset those requests. The metrics are asked for again each second, which has no test of its own.
