# A lone survivor with an old disk undid payments

Severity: lost data. Status: fixed.

With `min_copies = 1`, one replica was paused and the other paid alone. That one then restarted from a copy of its folder that was half a second old, and paid the same money again.

**Cause.** The answer was on one disk. No fix is possible while that is allowed: after the rollback every disk and every process is exactly as in a run in which the payment never came, and in that run the shard must
go on, or a restart of the survivor would stop it for good. Evidence kept elsewhere helps only if the answer waits for it, and that is a second copy.

**Fix.** `min_copies` below `replicas` is accepted only with `allow_faults = true`. Any other cluster file that has it gets an error that says how to move on by a backup.

**Test.** `only_a_test_cluster_may_answer_from_fewer_disks_than_it_has_replicas` in `crates/clockwork/tests/command_line/layouts.rs`.

**Cost.** A real cluster without spares refuses payments while a replica is away.
