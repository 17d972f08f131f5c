# A restored cluster began a second archive in an empty mount point

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the archive's fixes.

**How it showed.** After a restore, an archiver ran before its disk was mounted. It began a new archive and confirmed it, so the nodes dropped changes that the real one lacked.

**Cause.** An empty place was refused if the nodes had had a confirmation, or had dropped the start of the feed. Restored nodes have had none, and the second check made an exception for them.

**Fix.** The exception is gone. A ledger that is older than its feed begins an archive only with `--accept-gap`. Refusing only with `--after-restore` would have missed the systemd unit, which lacks that flag.

**Tests.** `a_restored_cluster_begins_a_new_archive_only_when_told`, and `archive/empty_mount_point_after_a_restore_begins_a_second_archive.py`.

**Cost.** A restored cluster whose archive is really gone needs `--accept-gap` once.
