# A purchase that a 0200 or 0220 had posted was posted again by its clearing row

Severity: wrong money. Status: fixed.

**How it showed.** A purchase of 4,600 cost its account 9,200, with exit code 0.

**Cause.** The ledger forgets a hold that has ended, and a posting without a hold is a success.

**Fix.** Before it posts, `clear` looks up each row whose hold is not open and untouched, in the archive or else in the nodes' feed
(`clear/completions.rs`). If neither reaches back far enough, it posts nothing.

**Test.** `clear/completions.rs` and `testing/end_to_end/test_clearing.py`.

**Cost.** A read for each row that names a hold. A file with ended holds needs an archive, or settlement's certificate and a pass over the whole feed.
The other order is [still open](completion-after-its-clearing-row.md).
