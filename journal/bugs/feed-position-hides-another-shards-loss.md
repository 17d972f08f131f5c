# A reader that resumed was not told of another shard's loss

Severity: wrong answer. Status: fixed.

**How it showed.** A reader took changes of shard 0, and stopped at a later one of shard 1. Then `recover accept-loss` gave up those of shard 0.
`feed --after` went on with exit code 0, so the reader kept payments that the ledger had undone. `--from SLOT.PLACE` checked nothing at all.

**Cause.** Only the shard that the position names was asked whether it has that entry.

**Fix.** Every shard is asked where it has accepted losses (`Call::Ended`, from its configuration). A position between such a cut and that shard's next entry is refused. The first such cut [is never forgotten](feed-position-is-misjudged-after-32-epochs.md).

**Test.** `a_reader_that_stopped_at_one_shards_change_is_told_of_what_another_has_given_up`, in `crates/clockwork/tests/command_line/archive.rs`.

**Cost.** One more call to each shard at the start. A reader that got to such a position *after* the loss is refused too, and goes on with `--from SLOT`.

[A position outside those slots](feed-position-names-no-history.md) was fixed later, by bookmarks.
