# A reader waited 2 s for each silent spare before it found a child's replica

Severity: stall. Status: fixed. Date: 2027-01-10.

**Found by** an independent check of recorded requests against the promises, on real processes.

**How it showed.** A machine with one replica of a child and four idle spares fell silent. The feed stood still for 9.7 s, where 2 s are promised.

**Cause.** A reader knows only the replica that it reads from, and asked the other candidates one at a time, each with a timeout of 2 s.

**Fix.** Once one process has been silent, the reader hails all the rest at once, and asks them in the order in which they answer. The calls that ask every replica do the same, and so take two timeouts at most.

**Rejected.** Having each page name the members changes the wire, and does not help a new reader. Always asking all at once would fill the spares' seats for readers when nothing is wrong.

**Test.** `many_silent_processes_cost_two_timeouts_and_not_one_each`, and `testing/regressions/splits/reader_waits_for_every_silent_spare_before_it_finds_a_childs_replica.py`, which is timed and so is not in CI.

**Cost.** After a silence, each candidate of that shard takes a thread and a connection for up to 2 s.
