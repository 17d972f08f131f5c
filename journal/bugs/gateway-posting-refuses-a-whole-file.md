# One posting of a gateway made `clear` refuse a whole file

Severity: stall. Status: fixed.

**How it showed.** A gateway posted a part or a refund with a retrieval number. A file that had a row with that number and amount was refused as a copy. A tester of `clear` found it on real processes, in a cluster that had never been upgraded.

**Cause.** [The fix for upgrades](purchase-across-an-upgrade-is-posted-twice.md) took every posting without a tag for a row of the first release.

**Fix.** Only postings from before the cluster's restore count (`clear/repeats.rs`).

**Test.** `test_a_gateways_posting_with_the_retrieval_number_of_a_row_does_not_have_its_file_refused`, in `testing/end_to_end/test_clearing.py`.

**Cost.** One more read for a file. A cluster does not know which release made its backup, so such a posting from before any restore still has the file refused, until that row has a note.
