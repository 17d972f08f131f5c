# A bad sector stopped a restore, or the follower

Severity: a stop. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of disk faults, on real processes.

**How it showed.** One sector gave `EIO`. In a part of the newest base, or in `progress`, it stopped `restore` and `--verify` although an older base was sound. In the last segment it kept a restarted follower from ever resuming, and in a closed volume it stopped all expiry. A flipped bit in the same place did none of that.

**Cause.** Every error of a folder was taken for an outage, to be waited out.

**Fix.** `place` classes read errors for all its users. It retries an error of the medium twice, and calls it damage if another file still reads past the page cache. The backup treats that like a wrong bit, and the error names the file. Expiry no longer depends on packing.

**Test.** `backup/bad_sector_in_a_base_stops_the_restore.py` and `backup/bad_sector_in_its_last_segment_stops_the_follower_for_good.py`.
