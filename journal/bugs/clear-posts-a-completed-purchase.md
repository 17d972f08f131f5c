# A purchase that a 0200 or 0220 had posted was posted again by its clearing row

Severity: wrong money. Status: fixed.

**How it showed.** A purchase of 4,600 cost its account 9,200, with exit code 0.

**Cause.** The ledger forgets a hold that has ended, and a posting without a hold is a success.

**Fix.** Before it posts, `clear` looks up each row whose hold is not open and untouched, in the archive or else in the nodes' feed
(`clear/completions.rs`). If neither reaches back far enough, it posts nothing.

**Test.** `clear/completions.rs` and `testing/end_to_end/test_clearing.py`.

**Cost.** A read for each row that names a hold. A file with ended holds needs an archive, or settlement's certificate and a pass over the whole feed.
The other order has [a file of its own](completion-after-its-clearing-row.md).

**Found later.** These posted twice too:

- A 0220 that arrived between the lookup and the row, which may be hours if the run was interrupted. A row whose hold was open is now sent on that condition, and is looked up if the ledger refuses it.
- A 0200 or 0100 that was repeated with a new time, if the row quoted the other time. The lookup now joins such names.
- A refund that names its purchase while that hold is open, which was never looked up.
- A run that stopped between a batch's marker and its list of completed rows. The next run looked nothing up, and noted an empty list.

The first two have tests. The last two were found by reading, and have none.
