# `restore --configuration` took another backup's configuration for its own

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** The voters had the configuration of one backup. With another, the command said that it had created the configuration, and changed nothing.

**Cause.** It told backups apart by the offset of their slots. All backups of a cluster that was itself restored give the same offset.

**Fix.** It also compares the first cut, which has the backup's digest.

**Tests.** `the_configuration_of_one_backup_is_not_taken_for_that_of_another`, and `backup/restore_takes_another_backups_configuration_for_its_own.py`.

**Cost.** None.
