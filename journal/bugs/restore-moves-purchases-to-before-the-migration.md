# A restore that merged migrated shards had a purchase posted twice

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of migration and restores.

**How it showed.** Two shards of release 0.1 stopped 3 s apart, and were migrated. A purchase on the first had an ID from 61.5 s after that shard's cut, and its advice posted 300. After a restore to one shard, its reversal was
`before_upgrade`, and a plain authorization under such an ID was debited on top of its advice.

**Cause.** Each shard took its own cut for the time of the upgrade, and a merged shard takes the latest. So a purchase that had a record came to count as one that can have none.

**Fix.** `migrate` gives every shard the latest cut, as the restore of an old backup already did.

**Rejected.** Taking the earliest time in a merge would let an old purchase of the other shard be posted again without a record, which is worse.

**Too little at first.** That left the clusters which 0.2 or 0.3 has migrated, as a second independent test showed. We had thought that nothing in a merged shard could tell, but the purchase's own record does: only a shard that took it for new
can have filed its events. So a merged shard keeps the span between its old shards' times, and a purchase in that span counts as new if it has such an event.

**Cost.** The purchases of that span become exceptions on every shard, unless they have had events. A checkpoint has one more field.

**Test.** `all_shards_take_the_latest_cut_for_the_time_of_the_upgrade` and `a_purchase_keeps_its_record_when_shards_that_were_migrated_at_different_times_are_merged`. On real processes: `restore_moves_purchases_to_before_the_migration.py` and `restore_after_an_earlier_migration_posts_twice.py` in `testing/regressions`.
