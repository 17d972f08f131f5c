# An archiver whose write hung kept its shards for good

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of archivers.

**How it showed.** Two archivers ran, and one write hung in the older. Its shard's archive stood still, while its heartbeats went on. Release 0.3 does the same.

**Cause.** [The heartbeat's limit](busy-archiver-is-taken-for-silent.md) began only when a term ended, and nothing ended this one.

**Fix.** A place keeps track of its calls. One hangs if the writes that overtook it had a pace at which it would have ended eight times over. Once such a call is 3 s old, the archiver's commits
no longer count as signs of life, as when it is cut off. That covers the keeper's calls too.

We weighed a fixed time for each batch, and did not build it. Archivers behind a slow link would take each other's shards before any upload ended.

**Tests.** `archive/archiver_that_hangs_within_a_term_keeps_its_shards.py`, `archive/long_upload_costs_no_archiver_its_shards.py`, and `a_call_hangs_only_once_later_writes_show_that_it_has_had_ample_time`.

**Cost.** Each call takes a lock twice. Listings and large calls needed [a second fix](archiver-whose-large-call-hangs.md).
A store that holds up one small call for 8 s while it serves the others causes a takeover.
