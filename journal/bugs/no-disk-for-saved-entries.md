# No disk was set aside for what a witness saves

Severity: lost data. Status: fixed.

**How it showed.** By reading. A witness [saves the entries](witness-is-called-while-the-copier-is-down.md) from which a lost part of the feed can be made again, and [used to give them up](witness-without-room-gives-up-its-entries.md) if it had no room.

**Cause.** `init` shared out the disk as if there were no such files, and a spare's check of its room did not count them. `init` also ignored an operator's own `witness_bytes` when it shared out the rest.
And a file could take the last of the disk, so that the witness then stopped, as it could not write its manifest.

**Fix.** With a feed, `init` and the spare count `witness_bytes` twice for each shard. A spare that lacks the room for its witnesses warns, even if it is only a witness. A file leaves 1 MiB free.

**Test.** `with_a_feed_every_witness_has_room_to_save_its_whole_log`, `with_a_feed_a_spare_needs_room_to_save_the_log_of_each_of_its_witnesses` and `saved_entries_leave_room_for_the_next_manifest`.

**Cost.** Larger disks, where there are spares and a feed. Eight shards at the peak take 128 GiB each instead of 100, and two shards at 700,000 requests a second take 48 GiB instead of 32.

**Limits.** The room is counted, not reserved, so another program can take it. Files for a gap that nobody can fill, which takes more than f failures, keep their room until that gap has left the feed.
