# The follower mixes two backups on disks that share a device number

Severity: false report. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes.

**How it showed.** The backup's disk was exchanged for one with an earlier backup of the cluster. The follower wrote its run into that, under IDs that collided, and `status` reported a moment that `--verify` refused.

**Cause.** It read [its run's file](follower-is-stuck-after-a-remount.md) only if the folder's device or inode had changed. The kernel hands out the lowest free device number, and the roots of two file systems of one kind have the same inode.

**Fix.** In a folder, the follower reads its run's file in each round of upkeep, and before each file that it adds. It ends if the folder has another run's in its place, and its unit restarts it.
Remembering that the disk had been away would miss an exchange between two looks.

**Tests.** `backup/follower_mixes_two_backups_on_disks_that_share_a_device_number.py`, and `a_run_writes_nothing_into_another_backup_that_has_its_folders_device_and_inode`.

**Cost.** One read of a cached file for each write to a folder, which was not timed. A wrong bit in the run's file restarts the follower.
