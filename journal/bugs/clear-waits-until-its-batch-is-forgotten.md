# A resumed `clear` waited for a stopped archiver until its batch was in doubt

Severity: stall. Status: fixed.

**How it showed.** A run that could not read the feed was killed within a batch, and resumed at once. The archiver was stopped. The run waited three minutes for the archive that the cluster file names, and by then
the ledger had forgotten the batch's IDs.

**Cause.** It waited for the archive to reach the present, although it needed only the rows of other files.

**Fix.** A resumed run asks the shards for its turn as of the archive's end. If they give it, no other file has posted since, and it searches the archive as it is (`Poster::slot_to_await`).

**Test.** `test_a_resumed_run_does_not_wait_for_a_stopped_archiver_until_its_ids_are_forgotten` and the test after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** One more request to each shard. If another file has posted rows that the archive lacks, the run still waits, and may then need `--archive`.
