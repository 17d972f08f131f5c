# A job that followed a failed write of the feed panicked

Severity: crash. Status: fixed. Date: 2027-01-10.

**Who found it.** `power/failed_sync_of_the_feed_leaves_a_hole.py`, which could not set its stage in four runs of eight on a busy machine.

**How it showed.** A node whose disk had filled ended with the panic "recovery begins the feed", and did not name the disk. On a spare it would have taken the other shards' witnesses along.

**Cause.** A failed append drops the feed's open file. The next append was already queued, and ran before the core thread had heard of the failure.

**Fix.** That job now ends without a word, as the first one's error is on its way. So does a sync of the feed, which a reader of the fix found to succeed without the file.

That first fix marked only a failed append. Once the script held both feeds' syncs so that they fail together, half of its runs met the same panic: the scrub had found the unwritten blocks, and the repair lost the file in the same way.
Four places can do that. Now a feed that has begun and has no open file has failed, whichever call took it. A failed sync takes the file too, since a second sync would succeed without writing anything.

**Tests.** The same script, and `after_a_failed_sync_the_feed_takes_nothing_more`.

**Cost.** None.
