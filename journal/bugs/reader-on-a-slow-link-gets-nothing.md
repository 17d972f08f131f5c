# A reader of the feed on a slow link never got a backlog

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the clients: `testing/regressions/clients/reader_on_a_slow_link_never_reads_a_backlog.py`.

**How it showed.** Through 400 kB a second, `clockwork feed` wrote none of 70,001 records, and said that no replica served. An archiver reads in the same way.

**Cause.** A page has up to 1 MiB, and the 2 s that are promised for a silence bound the whole call.

**Fix.** On a stream of the feed, at both ends, every 8 KiB earn another 2 s, but never more than 2 s from the present. So a silence is noticed as soon as before.

**Rejected.** Letting the reader ask for shorter pages needs a new call. Starting the time again at every byte would let a drip keep a node's connection and its buffer.

**Test.** `bytes_earn_time_in_proportion_but_none_for_a_later_silence`, in `crates/net/src/timed_stream.rs`.

**Cost.** A reader stays with a replica that is slow but steady, down to 4 KiB a second.
