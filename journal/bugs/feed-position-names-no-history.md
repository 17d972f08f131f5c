# A position alone does not always tell that it is of another history

Severity: wrong answer. Status: open.

**How it shows.** `feed --from SLOT.PLACE` goes on with exit code 0 from a position that was read in a history which a shard has given up, unless it lies
[between the accepted loss and that shard's next entry](feed-position-hides-another-shards-loss.md). It lies elsewhere if the surviving log had uncommitted entries in later slots, if the lost slots were
ahead of real time, or, once in 400,000 times, if it is of another cluster restored from the same backup. `--after` also needs an entry of that change's shard in its slot, which makes it rarer.

**Cause.** A position is a slot and a place, and both histories can use the same ones.

**Fix.** None is possible while a position is all that the reader gives. `FeedReader::resume` takes the history too, and so the archiver is not affected.

**Test.** `a_position_of_another_history_is_refused_wherever_it_lies`, in `crates/clockwork/tests/command_line/archive.rs`, as expected to fail.

**Cost.** None.
