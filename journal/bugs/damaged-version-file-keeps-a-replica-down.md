# A flipped bit in `version` kept a replica down

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of power cuts.

**How it showed.** The node ended at every start, and after a total outage its shard waited for it.

**Cause.** Any unreadable mark was fatal, although the voters have the version. The file had no checksum, so a flipped bit could also make a number that is too high.

**Fix.** The mark has a copy, `version-copy`, and counts only if both agree. Otherwise the first reply of the voters has both written again, before a member sees that
reply. A checksum within the file was no option, as 0.2 and 0.3 read it as a bare number. The manifest and each entry still name their own version, so a folder without a
mark is not misread.

**Tests.** `a_damaged_version_file_is_written_again`, and `power/bad_version_file_keeps_a_replica_down.py`.

**Cost.** Each data folder has one more small file, which older releases ignore.
