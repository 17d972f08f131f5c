# Reads grow a full feed without bound

Severity: overrun of the disk. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the system's limits, on real processes.

**How it showed.** The archiver was away until only reads were served. A feed of 1 MiB then doubled in 20 s. It grew by 50 to 70 kB a second, which would be about 5 GB a day.

**Cause.** Reads pass a full feed because they change nothing, but each entry still adds a block to it (`crates/protocol/src/node/feed.rs`).

**Proposed fix, untried.** Store a run of entries without changes in constant space.

**Tests.** `limits/reads_grow_a_full_feed_without_bound.py` is expected to fail.
