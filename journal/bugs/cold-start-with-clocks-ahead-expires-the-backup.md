# A cold start with the clocks ahead erased the backup's history

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** All processes restarted with wall clocks that were 40 days ahead. Ledger time rightly stayed behind. The follower removed every moment before its last base, although they were 20 s old.

**Cause.** Expiry asked three measures: the cluster's wall clocks, the count of slots and the follower's clock. After a cold start, all three come from one reading of the wall clock.

**Fix.** A base must also be old by a measure that no date moves. That is the ledger time between its checkpoint and the newest one, or for how long this follower has known it by its monotonic clock.

**Test.** `a_false_date_neither_expires_a_young_moment_nor_keeps_an_old_one` and the seeded test in `admin/src/backup/continuous/simulation`. They replace `cold_start_with_clocks_ahead_erases_the_backups_history.py`.

**Cost.** After a restart of the follower, a base may outstay its time until the shard's next base, and by `--keep` at most.
