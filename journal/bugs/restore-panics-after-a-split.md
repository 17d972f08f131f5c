# `restore --configuration` panicked on a cluster that had been split

Severity: crash. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to the operator's commands.

**How it showed.** The command ended with "index out of bounds", and changed nothing.

**Cause.** The fix for [another backup's configuration](restore-takes-another-backups-configuration.md) looked up each shard's first configuration, and a child
has none.

**Fix.** A cluster with a child is not new, and is refused as such.

**Tests.** `a_cluster_that_has_been_split_takes_no_restored_configuration`, and `backup/restore_panics_after_a_split.py`.

**Cost.** None.
