# A joiner with slow rounds of fetching was invited again and again, and never admitted

Severity: stall. Status: fixed.

**How it showed.** The chaos tests `random_3` and `random_5010` failed once on a host with a load of 190. With three runs and twelve busy loops on three cores, 9 of 17 runs failed, each because some node did not serve after the healing.
In one, a shard sealed 13 times running for a joiner, and each time went on without it, mostly within 50 ms.

**Cause.** A joiner says that it is ready for 50 ms after it has drawn level. If a round of fetching takes longer, it says so only now and then. The members sealed at a yes, and stopped waiting at the next no. So the wait that grows with each missed
admission never applied, while the back-off grew to 3.2 s.

**Fix.** Members that have sealed for a joiner wait for it while it is heard and healthy, whether it says that it is ready or not.

**Test.** The scenario `faltering-joiner-is-never-admitted`. Under the same starvation, 12 of 12 runs of those two seeds then passed, where 9 of 11 had failed.

Of all 142 chaos scenarios, run once with six at a time and 15 busy loops on five cores, 140 passed. `torn_tail` failed for a fault of the harness that has been mended, and `pause_40_ms_is_waited_out` could judge none of its pauses, as the host stretched each.

**Cost.** An admission that fails stalls the shard for the whole wait: 20 ms at first, and 1 s after six misses in a row.
