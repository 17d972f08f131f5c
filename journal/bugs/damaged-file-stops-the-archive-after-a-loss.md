# One damaged published file stopped all archiving after a loss or a restore

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the archive's fixes.

**How it showed.** The archiver logged that lost changes could not be taken out, and followed no shard, so payments would have stopped once the feed was full. `--until-now` never ended.

**Cause.** Every shard waits for the repair, so that no query finds a payment twice, and the repair waited for a file that nothing could write again. If that file had a merged copy, it was also cleared as a suspect, as the manifest no longer named it.

**Fix.** The repair moves such a file to `lost/`, once two reads have given the same damaged bytes, and leaves a text under its name, which fails every query. A published suspect is examined whether or not it has an entry.
`--until-now` archives, publishes and confirms all that it can, and fails afterward. Letting the shards go on while only publishing waits was rejected: without a sound copy, nothing would ever be published again.

**What is left.** A published file that has a merged copy, or is in a page, is named but not written again. A damaged run that has yet to be published holds up a repair until `--accept-gap` gives it up.

That wait is a right refusal, and so no known issue. We staged it twice. After an accepted loss the archiver could write the run again from the feed, and went on.
After a restore the feed lacked its changes, and archiving waited, as the run was the only record of a payment that stands. The log named the file and said to put a sound copy back.
`--accept-gap`, which docs/operating/archive.md names for this case, then let archiving go on.

**Tests.** `a_repair_gets_past_a_damaged_published_file_which_stops_queries_until_a_sound_copy_is_back`, and the two `archive/damaged_published_file_*.py`.

**Cost.** None on a request's path.
