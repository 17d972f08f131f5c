# A backup took a checkpoint that no other replica had compared

Severity: wrong balance. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One bit flipped in the first replica's memory, and its next checkpoint kept it. A backup copied that before the slower replica had published its own. The shard then raised its alarm, but the backup verified, and restored the wrong balance.

**Cause.** A backup began with the first replica's newest checkpoint.

**Fix.** It asks each replica, and begins with the one whose checkpoint is oldest. Whichever replica publishes a checkpoint last compares it as it does so.

**What is left.** It asks only the processes that it takes for the replicas, which may leave out a spare that has a node's place. And a backup that leaves a slow or failed source takes whatever the next one has. Both matter only beside faulty memory, which the promises do not cover.

**Tests.** `backup/backup_takes_a_checkpoint_that_was_never_compared.py`.

**Cost.** One more call to each replica. A hung replica delays a backup's start by that call's 5 s.

Since 2027-01-10 [a ledger checks its own memory](../decisions/self-check.md), which ends what was left.
