# A clearing file was posted again after an edit, a spreadsheet or a new card key

Severity: wrong money. Status: fixed.

**How it showed.** 3,000 rows were posted 6,000 times, with exit code 0.

**Cause.** A file was known only by its name and by one digest of its text and its cards' keyed IDs.

**Fix.** The digest is of the parsed rows. Each file also claims the fingerprints of a sample of its rows, and of the whole without the cards, and a
file that meets another's is refused (`clear/fingerprints.rs`).

**Test.** `clear/fingerprints.rs` and `command_line/clear.rs`.

**Cost.** About 70 markers for each file, and four more for each batch. Files that share rows by chance need a `note`. A few rows that are copied out of a large
file can still pass where no history can be read: see [that bug](rows-copied-out-of-a-large-file.md).
