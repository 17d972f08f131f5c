# A position alone passes if the cluster has no record of the other history

Severity: wrong answer. Status: fixed on 2027-01-08, as the last section says.

**How it shows.** `feed --from SLOT.PLACE` or `--after SLOT.PLACE` goes on with exit code 0 from a position that was read in another history. A [bookmark](feed-position-names-no-history.md) is refused in all these cases.

- A shard went back without an operator's command: from old copies of every disk, or when the arbiter and the last full replica both return empty. A position of another shard then passes.
- The configuration was rebuilt at a risk, the surviving log had entries that were never committed, and the position lies just before the slot that was kept. Or [the mark of that risk](risky-rebuilding-leaves-no-record.md) was missed.
- The position is of another cluster that was restored from the same backup, and both have used its slot. The chance is one in 400,000 after a month at 1 ms.

In each case the position's own shard must have been under way in that slot. For `--after` it must also have an entry there.

**Cause.** A position is a slot and a place. In these cases a reader of the cluster's own history may hold the very same one, so no check can refuse the one reader and let the other go on.

**What was tried.** Every position alone was refused in a restored cluster, and the JSON's `position` was the bookmark there. It was undone: every upgrade is a restore, so it changed a documented field for good
and stopped every reader that builds `SLOT.PLACE` from an answer. Refusing the whole last epoch before a loss was undone too, as it stopped every reader after an `accept-loss` that had lost nothing.

Two narrower rules were thought through, and not built:

- Refuse a position while *any* shard was between two epochs, or only those epochs that began without the word of an empty member. Both also happen within f failures, with nothing lost, and would stop sound readers there.
- Have `--after` demand a change at the very place. The position of a read has none, and reading on from a balance is a sound use.

`--risk-lost-answers-without` now [leaves a record](risky-rebuilding-leaves-no-record.md), which mended its case.

**What to do.** Go on from the `bookmark` field.

**Test.** Two are expected to fail, in `crates/clockwork/tests/command_line`: `a_position_alone_is_refused_although_the_cluster_has_no_record_of_the_loss` and
`restored_clusters_whose_slots_happen_to_overlap_refuse_each_others_positions`, which searches for two IDs that collide. The second case was not staged.

## The fix

A position alone is now always refused, which deletes the rules for when it was ambiguous. The earlier objection was that this changes the JSON's `position`. But that field was documented as
whatever `--after` takes, and was already the bookmark after a loss. It is now always the bookmark, so a reader that stores it goes on working. Keeping it as `SLOT.PLACE` was the other option, and would
have stopped every such reader, the project's own audit among them. A reader that builds `SLOT.PLACE` from `slot` and `place` is refused, with a message that says what to give.

Both tests now pass, the first under the name `neither_a_position_nor_a_bookmark_passes_although_the_cluster_has_no_record_of_the_loss`.

The same change made `feed --from start` work on a restored cluster. It had asked for slot 0, which such a cluster never had, and so was told that the reader had fallen behind.
