# Two dozen standbys swamp the replica that calls them

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** The first attempt at [a run on 64 machines](../runs/where-the-time-goes.md), on `e5a609ba`. It had eight shards and 24 spares, which is about what a doubling needs beforehand.

**How it showed.** Half a minute into the opening of accounts, a replica of one shard was silent for a moment. From then on that shard applied about 40 requests a second, and it stayed so for 12 minutes. A second shard joined it after six.
Both replicas were members and `serving` all the time, and no epoch changed. Each sent 450 MB/s where it had sent 20, and read as much from its disk. Each spare received 45 MB/s and 13,000 datagrams a second. The voters shared the spares' machines, and were often out of reach.

Within 3 s of killing 20 of the spares, the shards applied 600,000 requests a second again.

It then [wrecked the doubling of that cluster](../runs/billion-accounts-again.md), with 20 spares: 268 million requests were refused or unknown in 15 minutes. One shard collapsed again when there were 15, so answering in turn does not prevent it. A call that lasts gives every standby its turn.

**Cause.** A replica that finds a member late calls the standbys, and each one that answers fetches the log from it. `node/calls.rs` has standbys answer in turn only if a *spare* has more than eight shards. Nothing limits how many answer one *shard*.
So all 24 fetched at once, and exchanged frames with each other. That filled the replicas' links, each replica went on finding the other late, and the call never ended.
The shard logged only 10 kB/s meanwhile, so the standbys must have fetched the same entries again and again. We did not find out why, and that may be a second bug.

A cluster that began with up to eight shards has one group of spares, and those that have become a child's replicas stay in it. So each split makes the crowd larger for good. With four spares there was no collapse, and eight were not tried. Release 0.4 was not tried with so many.

**What to do meanwhile.** Keep few spares, and begin with enough shards. If a shard has collapsed, stop all but a few of the spares that have no replica. Adding the spares only just before a split was not enough.

**What was tried.** The commit "Have a crowd of standbys answer a call in turn" is kept out of the tree, and [its patch](../data/where-the-time-goes/crowd.patch) is in the data. With more than eight spares, standbys answer in turn, those in the caller's zone come last, and each answer doubles the wait of the rest.
On the same machines it opened accounts for 55 s, and no replica sent more than 27 MB/s. **But it is no fix:** with twelve of 20 spares running it during the doubling, a shard collapsed all the same. The wait stops growing after six doublings, so a long call still gathers everybody. With it `clockwork wait` also took 44 s instead of 4 on the new cluster, and accounts opened at about half the speed that they had with four spares. It has not run in the simulator.

The missing rule is probably simpler: a replica should serve the log to only a few standbys at once, and choose them itself, as it alone knows their sites.

**Tests.** The scenario `crowd-of-standbys-answers-one-call` is expected to fail. After one pause, the busiest process has 9,000 datagrams a second with 4 spares, 14,400 with 8, and 41,500 with 24.
It shows the crowd, but not the collapse: with 70 to 150 µs for each datagram, the simulated shard recovered. That probably takes a limit on all of a replica's links together.
