# Old blocks at the end of a reused file kept a gap in the feed open

Severity: lost redundancy. Status: fixed on 2027-01-08, before any release.

**How it showed.** It was found by reading, and staged on the storage crate's simulated disk. A replica could not fill a gap in its feed from a peer that had every block, however often it asked.

**Cause.** A full feed writes over its oldest file. If that had short blocks and now gets long ones, whole old blocks may be left at its end. After a restart, a replica does not know where a closed
file's own blocks end, so it sends all of the file. The receiver took the last run of sound blocks in it, which was the old one. That did not end where the gap did, so it stored nothing.

**Fix.** The runs of a file only go forward. A block that is older than a run before it is passed over.

**Test.** `a_peer_repairs_a_feed_from_files_that_end_in_blocks_of_their_earlier_use`. The files of the other tests are shorter than a page, so the zeros that pad a write erased all that was old in them.
