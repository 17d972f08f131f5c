# A moment just after a split is called damaged

Severity: false report. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** `--verify` listed every moment across a split. But those from 1 to at least 20 slots after the cut failed with "the backup is damaged ...; use another". A child that is slow to begin would widen that range.

**Cause.** A ledger learns of a split with its next entry, and a restore demanded that each has just the buckets which the moment's map gives it. A full backup makes every shard log an entry first, and a moment cannot.

**Fix.** A ledger must have the buckets that were its own at its last entry. The restore takes from it only the accounts that the moment's map gives it.

**Test.** `backup/moment_just_after_a_split_is_called_damaged.py`.
