# A damaged run could not be written again once the file before it was taken away

Severity: lost data. Status: fixed, but open for runs of release 0.3. Date: 2027-01-09.

**Who found it.** An independent test of the archive's fixes.

**How it showed.** Two archivers wrote runs that overlapped in slots. The published files were taken away, and the next run was damaged. Nothing more was published, and `--accept-gap` gave up payments that the feed had.

**Cause.** A run's contents were found by taking its neighbours' from the feed's. The manifest has one span of slots for all shards, so without a neighbour nothing said where each shard's part began.

**Fix.** The entry of an unpublished run names its slots for each shard, and needs no neighbour. Release 0.3 skips that field.

**What is left.** A run that release 0.3 wrote or listed lacks the field, as does one beyond that megabyte. It still needs its neighbour, which the log now names.
Its count of records cannot say where each shard's part begins, and a guess could publish a change twice. `found/run_of_0_3_is_not_mended_without_its_neighbour.py` is expected to fail.

**Tests.** `an_unpublished_run_is_written_again_although_the_file_before_it_has_been_taken_away`, and `found/file_that_was_taken_away_keeps_a_run_from_being_mended.py`.

**Cost.** About 40 bytes of the manifest for each shard of each unpublished run, up to about 1 MB, and one more pass over a run's changes as it is written.
