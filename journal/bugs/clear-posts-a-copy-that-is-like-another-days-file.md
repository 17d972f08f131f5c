# A copy of a clearing file is posted again if it is like another day's file

**Closed on 2027-01-08** by [clearing by events](../decisions/clearing-by-events.md). The test is `test_rows_are_posted_once_however_their_file_is_copied_sorted_or_respelled`. What follows describes the old design.

Severity: wrong money. Status: closed.

It is what is left of [a wider bug](clear-posts-a-rewritten-file-again.md), and there is a proof below.

**How it shows.** A cleared file has rows without holds or retrieval numbers. It comes again under another name with another merchant in each row, and is posted in full with exit code 0. By reading, so is such a file:

- whose notes say something else, or have a date whose day and month can be swapped and are, as in `5/1/2027` for 5 January;
- that is sorted or has a column rewritten, and has an edit in each of its 20 groups or is too small to have any. A group takes eight different rows;
- that has a single row, of which a column is dropped.

A file with references passes too if the references themselves, or the amounts, are replaced.

The developer of the outline found it by trying to get round that.

**Cause.** Nothing in such a row says which purchase it is.

**Why no fix is possible.** Take the earlier file and the later one. In one past the later is a copy. In another it has new purchases: the same members pay a second club, the note has the next date, or some subscribers have come and gone.
The command reads the same bytes and the same ledger in both, and must post in one and not in the other. It can only refuse both and ask the operator. Edits lead from any file to any other, so to catch
every copy it must ask about every file. The operator's word then comes with every file, the copies too, and protects nothing. So some edits always pass, and the only choice is which.

**What was tried.** The outline moved that line to where a column was dropped or respelled. The groups before it already [refuse ordinary files of standing charges](clear-refuses-standing-charges.md), and a looser test would refuse more of them.

**Test.** `test_a_file_without_references_is_not_posted_again_once_its_merchant_has_another_name`, in `testing/end_to_end/test_clearing.py`, which is expected to fail.
