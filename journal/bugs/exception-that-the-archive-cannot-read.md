# One exception could stop the archiver for good

Severity: stall. Status: fixed.

An exception's reason becomes its outcome in the feed, and the archive stores outcomes by name. After a loss, `clear` records an exception with the reason `unknown`, which is outcome 0. The archive's reader searched the names from 1, so it called its own file damaged, and the archiver ended at its next merge.
The test of that path had always finished before the merge. We found it on 2027-01-08, when [a longer scenario](resolutions-may-post-twice.md) hung. We first blamed the busy machine.

Reading on showed that any gateway could do the same with a reason that has no name. The reader now knows outcome 0, and the ledger refuses an exception whose reason has no name as `invalid`.

**Test.** `the_outcome_of_every_valid_exception_is_read_back`.
