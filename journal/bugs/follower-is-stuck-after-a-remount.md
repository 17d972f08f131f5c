# The follower stayed stuck after its disk was mounted again

Severity: a stop. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** The place's disk came back with all its files, under another device number. The follower neither wrote nor ended, so its unit did not restart it.

**Cause.** A writer knew its folder only by device and inode, so as never to write into a bare mount point.

**Fix.** When those change, the follower waits until the path has a backup again, and goes on if that has this run's own file. For any other backup it ends, and its unit restarts it.
Our first fix went by the header. But a follower that starts on a bare mount point begins a backup with the same header, and would have mixed its files into the true one after a late mount.

**Test.** `backup/follower_stays_stuck_after_its_disk_is_mounted_again.py`. It changes the inode, since a device number depends on the machine's other mounts. `backup/follower_mixes_two_backups_after_a_late_mount.py` shows the late mount.
