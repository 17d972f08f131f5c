# A clearing file is posted again once a column is rewritten in every row

Severity: wrong money. Status: open.

**How it shows.** A cleared file of 300 rows that name no holds comes again under another name, and is posted in full with exit code 0, in these cases.

- Its rows have no retrieval numbers, and its `merchant` column was dropped.
- Its cards were replaced by their accounts, and the run can read neither the feed nor an archive.

By reading, so is a file without references that was sorted and has an edit in each of its [groups](clear-posts-a-sorted-and-corrected-file-again.md), or is too small to have any, and one whose notes a
spreadsheet has respelled, as it does with dates.

**Cause.** A row has no identity but its fields, and none of the fingerprints is left.

**What was tried.** Groups fixed a file that is sorted and has a few corrections, and rounded retrieval numbers are refused. Fingerprints without the merchant, or that files of accounts and of cards share, were considered
and not built: they would refuse ordinary files with the same fixed prices. There is no proof that a fix is impossible.

**Test.** `test_a_file_is_not_posted_again_once_a_column_is_rewritten_in_every_row`, in `testing/end_to_end/test_clearing.py`, which is expected to fail.
