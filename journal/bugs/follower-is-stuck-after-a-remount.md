# The follower stayed stuck after its disk was mounted again

Severity: a stop. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** The place's disk came back with all its files, under another device number. The follower neither wrote nor ended, so its unit did not restart it.

**Cause.** A writer knew its folder only by device and inode, so as never to write into a bare mount point.

**Fix.** When those change, the follower looks for its own header at the path, and goes on if that is there. We did not have it end instead, since a follower that starts on a bare mount point begins a new backup.

**Test.** `backup/follower_stays_stuck_after_its_disk_is_mounted_again.py`. It changes the inode, since a device number depends on the machine's other mounts.
