# A recruit kept changing its source, and began its copy again each time

Severity: stall. Status: fixed.

**How it showed.** In [a run on many machines](../runs/billion-accounts-again.md#what-broke), a recruit began its copy ten times in two minutes, going back and forth between its shard's two replicas. The same copy took 49 s on an idle cluster.

**Cause.** A copier left its source in the very slot in which that was not among the members that it preferred, if the other replica was. That is so while the source is evicted for a moment, while its path counts as poor, and when the copier hears a new epoch from the other replica first.
A shard under stress has one of those every few seconds. The other replica has another checkpoint, which at a high load shares few parts with the first, so nearly all that was copied was lost. A joiner that fetches the log already waited 50 ms, although it has nothing to lose.

We found this by reading, and reproduced it in the simulator with evictions. Which of the three it was in that run, we cannot tell.

**Fix.** A copier waits for an absent source as long as it has copied so far, and at most 5 s, which is when a call is overdue. So the wait never costs more than the change would. A fixed wait of 5 s would hold up the copies of small shards, which take less than that.

**Tests.** The scenarios `copier-keeps-changing-its-source` and `copier-leaves-a-source-that-stays-away`.

**Cost.** If the source of a long copy dies, the copy from another replica begins up to 5 s later. A source that is away for longer than that still costs the copy.
