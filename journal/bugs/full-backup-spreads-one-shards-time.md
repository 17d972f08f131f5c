# A full backup spread one shard's false time to all

Severity: a wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** One shard had followed a leap of three days, and the other had not. After a restore from a full backup or a cut, the second shard's holds expired at once. A restore from the continuous backup kept them.

**Cause.** The manifest's time is the latest of the shards' ledger times, and the restore made it a floor for every new shard.

**Fix.** The floor is gone. A new shard goes on from the calendars of the old shards that it takes accounts from. One that takes from several still has the latest of their times, since ledger time never runs backward.

**Test.** `backup/full_backup_spreads_one_shards_false_time_to_all.py`.
