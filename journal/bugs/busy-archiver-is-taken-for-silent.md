# A busy archiver was taken for silent when another returned

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** The end-to-end test of frozen archivers, once, at a load of over 300 on 32 cores.

**How it showed.** A frozen archiver woke and rejoined. The other committed nothing for 6 s, was replaced, and rejoined in turn. The two then had one shard
each, but the test waited for the opposite division. We first weakened the test, which was wrong.

**Cause.** The heartbeat was part of a term's work. When another archiver joins, the term ends, and the keeper waits for its merges and its sweep before it begins the
next. For all that time it was silent. We have staged this, but cannot prove that it was what happened in that one run. An archiver that the host really stalls for
5 s is still replaced, as it must be.

**Fix.** The heartbeat has a thread of its own, and beats up to three more times after a term has ended. A repair also stops at the next file when its term ends.

At first it beat without limit. An independent test hung one write, and that archiver kept its shard for good (`archive/stuck_archiver_keeps_its_shards.py`).
The promise of a takeover within 10 s sets the limit, so a term that takes more than about 8 s to wind down still costs a takeover.

**Tests.** `an_archiver_whose_last_term_winds_down_shows_that_it_runs_but_not_for_ever` holds a sweep up, ends the term, and waits for two heartbeats and then for a takeover.
`test_archivers.py` is again as it was in release 0.3.

**Cost.** An archiver that is stuck between two terms keeps its shards for up to 3.6 s longer.
