# Some purchases that span an upgrade from e3b3163 are posted twice

**Closed on 2027-01-08** by [clearing by events](../decisions/clearing-by-events.md). Such purchases now reach a person, whose choice still has the doubt. The test is `test_rows_from_before_the_upgrade_reach_a_person_and_the_plain_ones_are_settled_by_rule`. What follows describes the old design.

Severity: wrong money. Status: closed.

The developer of [the fix for the others](purchase-across-an-upgrade-is-posted-twice.md) found these by reading. That build posted them twice too.

| Before the upgrade | After it | Why it is open |
| --- | --- | --- |
| A file whose rows have no holds or retrieval numbers | An edited copy | Those rows left the bytes of a gateway's postings, and no fingerprints. Had a gateway sent them, the history would be the same and the file would have to be posted. |
| A row in one of the batches, about one in a thousand, whose IDs have a whole second | Its 0220 | The row has the bytes of a card network's 0220 with another name, after which this one is posted. |
| An 0100, and a 0220 that quotes nothing | The row | The 0220 left no mark on the hold, so the ledger is as it would be after any other sale, and `clear` does not look up an untouched hold. |

Copies with retrieval numbers are found only with `--archive`, since the feed begins at the restore.

**What was tried.** For the last, the ledger was made to refuse the row of every hold from before the upgrade until it had been looked up. That refuses sound rows too. Without an archive from before the upgrade, none of them could be posted,
so it was undone. Having `clear` look such rows up beforehand, where it has that archive, was not tried.

**Test.** These are expected to fail, one for each line of the table.

- `a_row_that_the_first_release_posted_is_known_without_a_retrieval_number`, in `crates/admin/src/clear/repeats.rs`.
- `the_row_of_a_completion_is_found_although_the_first_release_gave_it_an_id_with_a_whole_second`, in `crates/archive/src/writer/tests/completions.rs`.
- `the_row_of_a_hold_is_looked_up_after_a_completion_from_before_an_upgrade_that_quoted_nothing`, in `crates/edge/src/iso8583/purchase_tests/forgotten_rows.rs`.
