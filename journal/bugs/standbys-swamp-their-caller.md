# Two dozen standbys swamp the replica that calls them

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** The first attempt at [a run on 64 machines](../runs/where-the-time-goes.md), on `e5a609ba`. It had eight shards and 24 spares, which is about what a doubling needs beforehand.

**How it showed.** Half a minute into the opening of accounts, a replica of one shard was silent for a moment. From then on that shard applied about 40 requests a second, and it stayed so for 12 minutes. A second shard joined it after six.
Both replicas were members and `serving` all the time, and no epoch changed. Each sent 450 MB/s where it had sent 20, and read as much from its disk. Each spare received 45 MB/s and 13,000 datagrams a second. The voters shared the spares' machines, and were often out of reach.

Within 3 s of killing 20 of the spares, the shards applied 600,000 requests a second again.

It then [wrecked the doubling of that cluster](../runs/billion-accounts-again.md), with 20 spares: 268 million requests were refused or unknown in 15 minutes. One shard collapsed again when there were 15, so answering in turn does not prevent it. A call that lasts gives every standby its turn.

**Cause.** A replica that finds a member late calls the standbys, and each one that answers fetches the log from it. `node/calls.rs` had standbys answer in turn only if a *spare* had more than eight shards. Nothing limited how many answered one *shard*.
So all 24 fetched at once, and exchanged frames with each other. That filled the replicas' links, each replica went on finding the other late, and the call never ended.

The shard logged only 10 kB/s meanwhile, so the standbys must have fetched the same entries again and again. **That was a second bug.** A standby leaves a source that it has not heard promptly for 50 slots, and ignores the reply that is on its way. It then asks the other replica for the same range, of up to 2 MiB.
Behind full links every source comes and goes, and a reply takes longer than that. So no reply was ever used, and the unused ones kept the links full. The simulator shows a standby that asks for one range every 80 ms for as long as that lasts. It fits the run, in which both replicas read from their disks all that they sent, but we have no trace from there.

A cluster that began with up to eight shards has one group of spares, and those that have become a child's replicas stay in it. So each split makes the crowd larger for good. With four spares there was no collapse, and eight were not tried. Release 0.4 was not tried with so many.

**What was tried first.** The commit "Have a crowd of standbys answer a call in turn" is kept out of the tree, and [its patch](../data/where-the-time-goes/crowd.patch) is in the data. With more than eight spares, standbys answer in turn, those in the caller's zone come last, and each answer doubles the wait of the rest.
On the same machines it opened accounts for 55 s, and no replica sent more than 27 MB/s. **But it is no fix:** with twelve of 20 spares running it during the doubling, a shard collapsed all the same. The wait stops growing after six doublings, so a long call still gathers everybody. With it `clockwork wait` also took 44 s instead of 4 on the new cluster, and accounts opened at about half the speed that they had with four spares. It has not run in the simulator.

**Fix.** A member chooses whom it calls (`membership/call_list.rs`), and the others get its heartbeats without the call. So no format changes, and a spare of release 0.4 goes on resting too. A replica of that release still calls them all.

- It calls three more than the shard could need, which is four with two replicas. A cluster with no more standbys than that behaves as before.
- It spreads them over the zones, prefers those that are awake already, and takes last those that no plan would name.
- One that has not answered within `suspect_after` and a round trip takes no place, so another is called as well. [A later fix](hung-standbys-keep-their-places.md) added those whose disks hang.
- While the call lasts, one place changes hands every second. In its first second that happens every 100 ms, unless some standby is ready.

And a standby that leaves its source skips to the last commit again, so that it never asks twice for what is committed.

Refusing to *serve* the others was not needed, and was not built. Each replica has its own list, so a standby that one calls may well fetch from the other, and a refusal would delay the failover.

**Measured** in the simulator with 24 spares, one seed each. The first two rows have 20,000 requests a second, and one pause of 40 ms. They took a limit on all that a replica sends, which the simulator now has. They are of the list alone, without the second fix.

| | All are called | With the list |
| --- | --- | --- |
| Decisions a second in the next 2.5 s, with 6 MB/s for each replica | 580, and then none | 19,800 |
| The same in the next 5 s, with 4 MB/s | 860 | 19,800 |
| The busiest process's datagrams a second, after a pause | 41,500 | 9,400 |
| From a crash to the next epoch | 11 ms | 11 ms |
| The same if two of three replicas crash | 10 ms | 10 ms |
| If every other spare dies too | 11 ms | 11 ms |
| If 20 of the spares die too, and those are the first in turn | 11 ms | **53 ms** |
| If a site is lost with eight spares, 10 ms from the others | 63 ms | 62 ms |
| The same with 16 shards and 20 spares, 2 ms apart | 24 to 28 ms, waking 112 standbys | 24 to 25 ms, waking 32 |

With 8 or 12 MB/s the crowd cost the shard a second or less, and with 16 nothing. The simulated link is a single queue, which is harsher than TCP, and the simulated collapse also changed epochs, which the real one did not. The fix has not run on many machines.

**Four standbys can still fill a link that has little room.** Of ten seeds with 6 MB/s, one broke the scenario's limit of 200 ms for an answer. Its shard changed epoch five more times, and was back to its whole load after 2 s. With only four spares, or with 8 MB/s, that seed had no trouble.
We think that its mix of requests makes a larger log, and that the heartbeats of the resting spares take the rest of so narrow a link.

The simulator's campaigns draw too few spares to need the list. With six more in every cluster, 200 fresh seeds passed.

**Cost.** The row in bold. Spares that died over 500 ms earlier are known to be dead, and cost nothing. To call twice as many in each round would shorten that wait. But busy spares decline calls for good, so that would bring the crowd back.

**Tests.** The scenarios `crowd-of-standbys-answers-one-call`, `crowd-of-standbys-fills-the-replicas-links`, `standby-asks-for-the-same-entries-again`, `dead-standbys-hold-up-no-call`, `standbys-that-get-nowhere-give-way` and `site-is-lost-with-a-third-of-many-spares`.
