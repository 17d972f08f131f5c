# After a failed sync, the restart believed the page cache

Severity: lost data. Status: fixed.

**How it showed.** Both replicas' disks filled, and both stopped at the feed's sync. After the restart 12,500 of 21,000 payments were in no feed.

**Cause.** Linux keeps the pages of a failed sync in its cache, marked clean. Recovery read the newest file through the cache, and so did not write those blocks again.

**Fix.** A start syncs that file and drops its cached pages before it reads it. The replay also compares every block since the checkpoint with the files, and stores those that are missing.

**Test.** `blocks_that_only_the_page_cache_has_after_a_failed_sync_are_made_again`.

**Cost.** A start reads the feed since the last checkpoint.
