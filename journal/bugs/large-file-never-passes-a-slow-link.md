# No large file got through a slow link to a bucket

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test that read the documents of our dependencies: `testing/regressions/outside/archiver_never_catches_up_over_a_slow_link.py`.

**How it showed.** A backlog that needed 77 s of the link was never archived. Each upload was cut off after 30 s, and begun again. Backups and restores had the same limit.

**Cause.** The S3 library's default timeout covers a whole call, whatever its size.

**Fix.** `crates/place/src/transport.rs` gives up a reply only when it has stood still for 30 s. An upload gets 30 s and, for each MiB, eight times what the last large upload needed, or two minutes at first. One that runs out of time gets more at its next try.
Connecting gets 15 s, so that a dead first name server does not fail every call.

**Rejected.** Smaller batches would only move the limit, and not help merges or backups. The library does not show an upload's progress, and an HTTP client of our own would lose its settings for proxies and certificates.

**Test.** `a_large_file_gets_through_a_slow_link_both_ways` and its neighbours, on a simulated clock. The script now ends after 122 s.

**Cost.** A store that hangs during a process's first large upload, with the connection alive, is noticed later. `AWS_TIMEOUT`, which no document named, has no effect.
