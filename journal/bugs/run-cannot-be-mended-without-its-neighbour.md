# A damaged run could not be written again once the file before it was taken away

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the archive's fixes.

**How it showed.** Two archivers wrote runs that overlapped in slots. The published files were taken away, and the next run was damaged. Nothing more was published, and `--accept-gap` gave up payments that the feed had.

**Cause.** A run's contents were found by taking its neighbours' from the feed's. The manifest has one span of slots for all shards, so without a neighbour nothing said where each shard's part began.

**Fix.** The entry of an unpublished run names its slots for each shard, and needs no neighbour. Release 0.3 skips that field.

A run that release 0.3 wrote or listed lacks the field, as does one that the manifest has no room to describe. For those, the damaged file itself is asked. Two sets
of its columns each identify a change, and share no byte. One is read without its checksums, only to pick changes from the feed. It is believed if the feed has every
row, and those make up whole slots in a row in each shard (`writer/salvage.rs`).

If such a run is gone altogether, or its footer, its page index or both sets are damaged, it still needs its neighbour, which the log names. `--accept-gap` then no
longer drops what the feed has. It writes all that may have been in the run to `lost/*.unpublished`, for whoever has the neighbour, and queries are told of the gap.

**Rejected.** The run's count of records and its first slot settle the matter for two shards, but not for three, and a guess could publish a change twice. Older
commits have the tracks from before the run, but only the last 32 are kept.

**Tests.** `an_unpublished_run_is_written_again_although_the_file_before_it_has_been_taken_away`, `a_damaged_run_of_0_3_is_written_again_without_its_neighbour`,
`no_flipped_bit_gives_a_run_other_slots_than_it_had` and `nothing_is_published_twice_or_dropped_although_a_run_and_its_neighbour_are_both_gone`. On real processes,
`archive/file_that_was_taken_away_keeps_a_run_from_being_mended.py` and `archive/run_of_0_3_is_not_mended_without_its_neighbour.py`.

**Cost.** About 40 bytes of the manifest for each shard of each unpublished run, up to about 1 MB, and one more pass over a run's changes as it is written. Mending a
run of 0.3 reads its part of the feed up to three times.
