# After one shard's accepted loss, `clear` skipped some rows and posted others twice

Severity: wrong money. Status: fixed.

**How it showed.** A file was cleared, and one of two shards gave up that time. Clearing it again exited with 0, with a quarter of the rows posted twice and a quarter never.

**Cause.** A batch's marker was on one shard, and its rows on all.

**Fix.** Each shard has a copy of the marker (`clear/standing.rs`). A batch is done only if every copy is, and any copy has its time. Rows of which the
loss has left no word are in doubt.

**Test.** `command_line/clear.rs`.

**Cost.** A marker on every shard for each batch, so each shard keeps one for every 1,024 rows that the cluster clears. Finding their places takes
several reads for each shard, which matters with hundreds of shards. A loss that is followed by a backup and its restore, before the file is run again, is not noticed.
