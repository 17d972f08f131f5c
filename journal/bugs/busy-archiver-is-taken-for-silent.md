# A busy archiver was taken for silent when another returned

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** The end-to-end test of frozen archivers, once, at a load of over 300 on 32 cores.

**How it showed.** A frozen archiver woke and rejoined. The other committed nothing for 6 s, was replaced, and rejoined in turn. The two then had one shard
each, but the test waited for the opposite division. We first weakened the test, which was wrong.

**Cause.** The heartbeat was part of a term's work. When another archiver joins, the term ends, and the keeper waits for its merges and its sweep before it begins the
next. For all that time it was silent. We have staged this, but cannot prove that it was what happened in that one run. An archiver that the host really stalls for
5 s is still replaced, as it must be.

**Fix.** The heartbeat has a thread of its own, for as long as the archiver follows the feed. A repair also stops at the next file when its term ends.

**Tests.** `an_archiver_shows_that_it_runs_while_the_work_of_its_last_term_winds_down` holds a sweep up, ends the term, and waits for three heartbeats.
`test_archivers.py` is again as it was in release 0.3.

**Cost.** An archiver whose last term is slow to wind down keeps its shards meanwhile, and their archive waits for it.
