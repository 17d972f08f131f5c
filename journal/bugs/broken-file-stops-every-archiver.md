# One broken file stopped every archiver for good, although the feed had its changes

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the archive: `one_bad_bit_in_a_new_run_stops_every_archiver.py` and `manifest_that_is_put_back_stops_every_archiver.py`, in `testing/regressions/archive/`.

**How it showed.** After one flipped bit in a run that was some seconds old, each archiver ended as soon as it was the keeper, and in the end every shard refused payments. An older `_commits/` that was put back did the same, as it listed runs that had since been merged away.

**Cause.** Nothing could read a slot a second time, and a keeper ended at any error of publishing.

**Fix.** One repair, in `crates/archive/src/writer/mending.rs`. The runs have each change once, and so has the index. So a broken file had what the feed has in its slots, less what the other files have there. The manifest's count of its records checks the result.
The replacement goes in by one commit, and a sweep removes nothing while a listed file is missing. A run that already has its published name is written again under that name.
If the feed cannot help, the archiver names the file and goes on archiving. It publishes nothing past an unpublished run that is broken, until that is put back or `--accept-gap` gives it up.

**Rejected.** Moving the shard's track back, as after a loss. That was the first plan, but a run has several shards' changes, and the index is merged across runs, so all later files would have had to go before their replacements existed. Late requests would have failed meanwhile, and it needed a new format.
Making the index again from the Parquet files would reach further back, but those lack a reversal's hold.

**Test.** `crates/archive/src/writer/tests/mending.rs`, the damage in `faulty_store.rs` beside it, and `test_a_damaged_run_is_written_again_from_the_feed_before_it_is_published`.

**Cost.** None in formats. An index file that is older than the feed still needs a copy.
