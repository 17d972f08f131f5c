# A file that was away during a repair kept its lost changes

Severity: wrong answer. Status: fixed.

**How it showed.** Published files were away while the archiver took out a loss, and were put back. Queries then counted the lost payments for good, and `lost/` lacked them. A file that was lost
as a whole could also stop the archiver, as one that its manifest did not know.

**Cause.** Only the files that were there were repaired. Of a file that had been merged, or was lost as a whole, the manifest kept no trace.

**Fix.** If any file is away, the manifest keeps the loss, and later files get a new suffix. At each start the archiver takes that loss out of the files with an earlier suffix.
Between putting a file back and that start, a query reads the file as it is.

**Test.** `files_that_were_away_during_a_repair_lose_their_lost_changes_once_they_are_back`, in `crates/archive/src/writer/tests.rs`.

**Cost.** After such a loss each start reads the files of its slots again. A file that was lost as a whole stays, with no rows.
