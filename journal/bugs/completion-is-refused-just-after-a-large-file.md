# Without an archive, completions of open holds are refused just after a large file

**Closed on 2027-01-08** by [clearing by events](../decisions/clearing-by-events.md). The test is `test_a_completion_that_arrives_while_its_file_is_being_cleared_is_posted_once`. What follows describes the old design.

Severity: stall. Status: closed.

**How it shows.** A file makes a shard forget so many rows that it drops their names. For a minute after a card's last such row, its completions get `94` from an edge without an archive, even for holds that are open and untouched.
A 0220's money then moves with its row. A tester of `clear` found it on real processes, with 220 rows on each of 100 cards.

**Attempt.** That case [is fixed](large-file-refuses-unrelated-completions.md): a hold now notes whether a forgotten row can be its own. A completion is still refused if such a row found no hold and names a time from a minute before
that of its hold on, or has one of the hold's names. So it is if its hold is from before an upgrade, came within a minute of a row that was forgotten already, or has a later time than the completion.

**Cause.** It is the cost of [a fix for purchases that were posted twice](completion-after-a-row-with-its-own-name.md), which were worse. A forgotten row may have named the completion itself, whose time may be a minute ahead of the ledger's.

**Proof.** The ledger's memory is bounded, so two histories with different rows lead to one state. A completion that a row has named in only one of them must be refused in both.

**Test.** `the_completion_of_an_open_hold_is_posted_just_after_rows_whose_names_were_not_kept`, in `crates/edge/src/iso8583/purchase_tests/forgotten_rows.rs`, is expected to fail.
