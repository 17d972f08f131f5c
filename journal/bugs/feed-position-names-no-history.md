# A position alone did not always tell that it is of another history

Severity: wrong answer. Status: fixed.

**How it showed.** `feed --from SLOT.PLACE` and `--after` went on with exit code 0 from a position that was read in a history which a shard had given up, unless it lay
[between the accepted loss and that shard's next entry](feed-position-hides-another-shards-loss.md). It lies elsewhere if the surviving log had uncommitted entries in later slots, if the lost slots were
ahead of real time, or, once in 400,000 times, if it is of another cluster restored from the same backup.

**Cause.** A position is a slot and a place, and both histories can use the same ones.

**Fix.** Every record has a *bookmark*: its position, and a 40-bit digest of the branch that each shard was in at that slot. A reader that is given one compares it with what the shards have now.
A position alone is refused after the last slot that an accepted loss kept. Wherever it would be refused, the JSON's `position` is
the bookmark, so a program that passes that field on needs no change. `--from SLOT.PLACE` is now also refused if its own shard was between two epochs then.

**Test.** In `crates/clockwork/tests/command_line/archive.rs`: `a_position_of_another_history_is_refused_wherever_it_lies`, `a_bookmark_is_refused_if_any_shard_has_another_history_up_to_it` and
`after_a_loss_records_of_both_forms_name_their_history_and_a_position_alone_is_refused`. `backup.rs` has the restored cluster, whose `position` stays `SLOT.PLACE`.

**Cost.** A JSON line is about 45 bytes longer, and the last five bytes of a binary record are no longer zero. A program that builds `SLOT.PLACE` by itself is refused after a loss, and must use the bookmark.

**Limits.** The bookmark has none but its 40 bits. [A position alone still passes](feed-position-alone-passes-without-a-record.md) where the cluster has no record of the other history.
Keeping `position` as it is in a cluster that has lost nothing was preferred to refusing every position alone, since the answers to gateways have no other form.
