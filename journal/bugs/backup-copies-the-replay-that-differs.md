# A backup copied the replay that differs

Severity: wrong refusal. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a blank replica](blank-replica-copies-the-replay-that-differs.md).

**How it showed.** A backup was taken just after a replica had started with `--trust-replay-through`. It exited with 0, but `backup --verify` refused it.

**Cause.** That fix withheld the old checkpoint from peers, but not from a backup.

**Fix.** The same test guards both. A shard that is short of copies still gives its old checkpoint, as it may be unable to finish the next. `restore` takes such a backup with the same option.

**Tests.** `a_backup_has_no_checkpoint_from_before_a_trusted_replay`, and `backup/backup_copies_the_replay_that_differs.py`.

**Cost.** That backup waits for one checkpoint, or gives up after `--wait-seconds`.
