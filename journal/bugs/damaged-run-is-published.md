# A damaged run was published unchecked

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test that followed up a lead: `testing/regressions/leads/damaged_run_is_published.py`.

**How it showed.** After one flipped bit, `archive --until-now` exited with 0, and the settlement query said 10,328,473 for 10,330,089.

**Cause.** A lone run was copied to its published name byte for byte, and query engines do not know our checksums.

**Fix.** The very bytes that are about to be published are checked. A run that fails is [written again from the feed](broken-file-stops-every-archiver.md).

**Rejected.** Decoding the run, as a merge does. It finds nothing more, and costs far more.

**Test.** `a_damaged_run_is_not_published`, in `crates/archive/src/writer/tests/mending.rs`.

**Cost.** One hash of each published byte. Damage to a file after it is published is seen by lookups and merges, but not by a query engine.
