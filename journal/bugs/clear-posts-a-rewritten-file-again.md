# A clearing file was posted again once a column was rewritten in every row

Severity: wrong money. Status: fixed.

**How it showed.** A cleared file of 300 rows came again under another name, and was posted in full with exit code 0. Its `merchant` column had been dropped, or its cards had been replaced by their accounts
and the run could read no history. The same happened where retrieval numbers were dropped or added, and where a date in the notes was dropped or respelled.

**Cause.** Every fingerprint had a row's holder and its reference, so none was left.

**Fix.** A file also leaves its *outline*: the types and amounts on each account, whole and in 20 groups (`clear/outline.rs`). A file with an earlier one's outline is refused, unless both have authorizations, retrieval numbers, merchants or notes that differ,
or it adds a note. Case, punctuation, leading zeros and the order of a date's parts do not count as a difference (`clear/spelling.rs`). The refusal names the earlier file, and
[`--note` overrides it](clear-refuses-standing-charges.md). Groups whose rows were all declined may come again.

**Test.** `clear/outline.rs`, `clear/spelling.rs`, and in `testing/end_to_end/test_clearing.py` `test_a_file_is_not_posted_again_once_a_column_is_rewritten_in_every_row` and the tests after it.

**What failed.** The first outline took the acquirer and the terminal for the authorization of a row that names none. A copy that had lost `sent_at` and `trace`, or one of those two, then seemed to differ,
and was posted again. A second developer found that by reading. They now count for nothing.

**Cost.** Up to 21 more markers for a file, and twice as many for each of its authorizations, retrieval numbers, merchants and notes that are filled, so 336 at most. Up to 8 more keep its name.
A new file's cards are read once more if there is no history. A file with the very amounts of an earlier one that had no references needs `--note`, even if it has references itself. So does one that differs only in its terminals or acquirers.
Files that earlier builds cleared have no outline. [Some copies cannot be told from another day's file](clear-posts-a-copy-that-is-like-another-days-file.md).
