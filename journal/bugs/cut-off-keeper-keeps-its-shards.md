# The newest archiver kept its shards although it could not reach the nodes

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the archive: `testing/regressions/archive/cut_off_archiver_keeps_its_shards.py`.

**How it showed.** Forty seconds after the cut, its shard's archive stood still beside a healthy archiver.

**Cause.** An archiver that is cut off is meant to fall silent. But the newest also merges and publishes the others' files, and every commit counted as a sign of life.

**Fix.** A commit is a sign of life only while some shard answers the archiver.

**Rejected.** Stopping its upkeep, or having it leave. When the whole cluster is down every archiver is cut off, and what they have read should still be published.

**Test.** `the_upkeep_of_an_archiver_that_is_cut_off_is_no_sign_of_life`, in `crates/archive/src/writer/tests/several.rs`.

**Cost.** None.
