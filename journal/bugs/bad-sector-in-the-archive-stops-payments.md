# One bad sector in the archive stops all payments

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** One sector of an unpublished run gave `EIO`. The archiver ended at every start, the nodes kept their feed for it until that was full, and payments were refused. With a wrong bit in the same sector, it wrote the file again.

**Cause.** Every error of the place counted as an outage, and only a wrong checksum as damage.

**Fix.** `place` now tells a file that stays unreadable while others can be read. The archive turns that into damage where it converts the place's errors, so every reader names the file, and the archiver mends it from the feed.

**Test.** `archive/bad_sector_in_the_archive_stops_all_payments.py`.
