# After one shard's accepted loss, `clear` skipped some rows and posted others twice

Severity: wrong money. Status: fixed.

**How it showed.** A file was cleared, and one of two shards gave up that time. Clearing it again exited with 0, with a quarter of the rows posted twice and a quarter never.

**Cause.** A batch's marker was on one shard, and its rows on all.

**Fix.** Each shard has a copy of the marker (`clear/standing.rs`). A batch is done only if every copy is, and any copy has its time. Rows of which the
loss has left no word are in doubt.

At first that was lost with a restore, since the copies' names include the cluster: after a loss, a backup and its restore, the file was again called done. Now each
cluster notes its name and its number of shards for each file, and a restored one reads the old copies (`clear/layouts.rs`).

A row that was left out because a 0220 had posted it was also called `posted_before` after that 0220 was lost. Such rows of an open batch are now looked up again, and declined if
their posting is gone.

**Test.** `command_line/clear.rs`.

**Cost.** A marker on every shard for each batch, so each shard keeps one for every 1,024 rows that the cluster clears. Finding their places takes
several reads for each shard, which matters with hundreds of shards. The note takes 24 markers for each file.
