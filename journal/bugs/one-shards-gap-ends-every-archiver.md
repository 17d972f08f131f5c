# One shard that needs `--accept-gap` ends every archiver

Severity: stall. Status: fixed on 2027-01-08, before any release.

**Cause.** The error of one shard ended its archiver. The next took that shard over and ended too, so the other shards' feeds filled.

**Fix.** That shard stands still, and is tried again every 10 s with an error in the log. An archiver ends only with `--until-now`, or when every shard is stuck, for which it asks the others' shards too.
The stuck shard may now be any archiver's, so `--accept-gap` and `--until-now` look at all of them. Mending another's track begins a new term.

**Test.** `test_a_shard_that_needs_its_gap_accepted_ends_the_archivers_only_when_no_other_is_left`.
