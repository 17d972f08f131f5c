# Five losses beyond f that no process can see

Severity: lost data and wrong answers. Status: no fix is possible. Date: 2027-01-09.

**Who found them.** A review of the journal and the stated limits. They are argued here, and were not staged again.

Each argument gives two runs in which every process that takes part has the same disk, memory, clocks and messages. In the first, a promise demands that it go on. So it goes on in the second too. A remedy would have to give up that promise.

## Every member's disk goes back within an epoch

In the first run the shard answers request 1, and everything loses power. It must resume by itself. In the second it also answers request 2, before any standby or voter has heard of that. Everything loses power, and the members' disks go back to what they had in the first run.

All disks are equal in both runs. They could differ only if each answer waited for one more disk. That is a higher `min_copies`, and the same two runs exist for it.

The same holds for a disk that undoes its last two synced batches. Two batches may be [in flight at once](../decisions/long-syncs.md), so a power cut before either sync leaves the same bytes, and that folder must count as sound. With one in flight the last batch would still go unseen. Any other member's disk shows the loss.

## More than f voters go back, or a memory image is resumed

In the first run, f voters and a shard's other nodes are out of reach. The remaining voters and nodes have epoch 5, and must fail over. In the second, the shard had gone on to epoch 6 on the side that is now out of reach, and each reachable voter that knew of it has been resumed from an image taken before.

A restart gives a voter a new life, which is how [old disks are tolerated](../decisions/voters.md). An image brings back the old life too, and its clocks look like those after a pause. For old disks alone, the first run is a power cut from which every voter returns, and the second is the same with all their disks set back.
Only somebody who knows of epoch 6 can object, and any node that is heard does.

Lost voters that return after `rebuild-configuration` are the same case. They and the nodes that reach only them have seen nothing but a partition.

## `accept-loss` for members whose clocks stand still

[The fork's own file](accepted-loss-forks.md#what-is-left-and-why-it-must-be) has the two runs. Members that are frozen with both their clocks cannot tell that from no pause at all. Only asking the voters before each answer would show it, and payments would then stop with the voters.

## `rebuild-configuration` forgets a split

In the first run no split was ever ordered. The voters are lost, and so are the spares, which the operator excuses. The command must rebuild the shard from its replicas' folders. In the second run the shard was split onto those spares, and its replicas' folders have gone back to before that.

The split was recorded by the voters, the parent's folders and the child's, and none of them is there to say so. The command refuses if any of them does. An archive or a backup may know of the split, but need not: both lag, and a cluster may have neither.
So the excused folders must never start again, as the command says.

## `min_copies = 1`, and `min_sites = 1`

These settings ask for an answer while only one disk, or one site, has the request. If that is then destroyed, the request exists nowhere. The remedy is to wait for a second copy, which is what the higher value does. The loss is never silent: the shard waits for `accept-loss`.
