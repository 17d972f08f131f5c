# A clearing file without references was posted again once it was both sorted and corrected

Severity: wrong money. Status: fixed.

**How it showed.** A file had 300 rows with neither holds nor retrieval numbers. It was sorted by amount, one row was corrected, and it was saved under another name. All its rows were posted again, with exit code 0,
although the feed had them. Without history, so was a corrected file that was read with another card key.

**Cause.** Such rows counted only in runs of four, which sorting breaks and which have the cards' IDs, or as a whole file, which one edit changes.

**Fix.** They are also dealt into 4 and into 16 groups by their hashes, with their holders and without. Each group of at least eight different rows has a fingerprint (`clear/fingerprints.rs`).

**Test.** `clear/fingerprints.rs`, and `test_a_file_without_references_is_not_posted_again_once_it_is_sorted_and_corrected` in `testing/end_to_end/test_clearing.py`.

**Cost.** Up to 20 more markers for such a file, or 40 with cards. A file of standing charges that is nearly the same as an earlier one [needs a note](clear-refuses-standing-charges.md) in any order of its rows, and not only in the same.
[Edits that reach every group](clear-posts-a-copy-that-is-like-another-days-file.md) still pass.
