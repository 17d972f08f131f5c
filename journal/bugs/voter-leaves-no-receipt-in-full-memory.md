# A voter left no receipt while `/dev/shm` was full

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the receipts](voter-restarts-beside-a-dead-machine.md).

**How it showed.** Another program filled `/dev/shm`. One of three machines died, and a second one's voter was restarted. The shard then refused everything.

**Cause.** Each receipt was a new file, and needed a new page. The voter could not make one, and emptied its old one, whose page the other program took.

**Fix.** The receipts' text is one file of 32 KiB, which keeps its pages from life to life. Writing over it would not be enough, since a copy could then be put back. So each receipt also names the inode of a new file, its stamp,
which has a length but no pages. The text has two halves that are used in turn, and renaming the stamp is what changes over, so a kill at any moment leaves a whole receipt.

A voter that fails to leave a receipt now also removes the old stamp. Before, a copy that was written over the emptied file would have made it valid again.

**Tests.** `membership/voter_leaves_no_receipt_in_full_memory.py` failed before. It used to wait for the receipts to be emptied, and now waits until each is emptied or replaced.
The tests of copies cover both files, and `a_stamp_that_was_kept_by_a_link_makes_no_heir` is new.

**Cost.** Each voter keeps 32 KiB of memory. One that finds `/dev/shm` full at its first start after a reboot has no receipt until there is room once. Nor has one whose `/dev/shm` is out of inodes.
