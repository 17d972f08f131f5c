# Does a billion-account cluster now get through an upgrade, a doubling and the loss of a site?

**No. The upgrade cost nothing, and the loss of a site almost nothing for 95 s, but the doubling set off a collapse, and 5% of all requests were refused or unknown.** One in a million was allowed. No answer was wrong.
The first 13 minutes, with the whole upgrade from 0.4, refused none of 2.3 billion requests and had none later than 1 s. The cause of the collapse is that [all standbys answer a call](../bugs/standbys-swamp-their-caller.md).
A blank replica set of 60 GB did not come back without refusals either. We could not show that the witnesses' load caused the refusals of [the first run](billion-accounts.md). 2027-01-10, on `e5a609ba`; to be repeated once that bug is fixed.

## The questions, written before the machines were taken

[The first run](billion-accounts.md) refused 759,586 requests when it lost a site. The likely cause was reproduced on one machine, but only with an invented cost for each datagram.

1. Was the witnesses' load the cause? On eleven machines with one witness, how many shards does it take until release 0.4 refuses after a site's loss, and what does this release do with as many?
2. On 64 machines with 256 cores, at 3 million requests a second for 30 minutes: is at most one request in a million refused or later than 1 s, and none wrong, while the cluster is upgraded from 0.4, doubles its shards and loses a site?
3. Does a blank replica set come back under that load with no refusal?

[The table of where the time goes](where-the-time-goes.md) describes the machines, the settings and the load. Every figure is from one run. The time lines are in [the data](../data/billion-accounts), and [are read like those](../data/where-the-time-goes/README.md).

## The target run

It used 60 machines with 244 cores. Release 0.4 opened the accounts in six minutes, with four witnesses as the only spares. The 16 spares for the children were added just before the split, because an earlier attempt with all spares had collapsed.
The latencies are those of the median second.

| Seconds | What happened | p50, p99 in ms | Slowest answer, ms | Refused | Unknown |
| --- | --- | --- | --- | --- | --- |
| 0 to 44 | Release 0.4 | 30, 117 | 610 | 0 | 0 |
| 44 to 610 | Every process was restarted with this release, and the upgrade was finalized. | 28, 99 | 762 | 0 | 0 |
| 610 to 717 | This release | 22, 85 | 554 | 0 | 0 |
| 717 to 782 | Sixteen spares were added. | 22, 132 | 636 | 0 | 0 |
| 782 to 1,380 | `shard split --all` made seven of eight children. | 35, missed | | 169,968,777 | 61,686,671 |
| 1,380 to 1,420 | Fifteen shards | 29, 148 | 578 | 0 | 0 |
| 1,420 to 1,660 | With no fault and no command, a shard collapsed again. | 37, missed | | 22,989,560 | 13,062,163 |
| 1,660 to 1,682 | Fifteen shards | 31, 237 | 446 | 0 | 0 |
| 1,682 to 1,778 | One site was cut off, with half of the replicas and routers. | 41, 170 | 836 | 235 | 0 |
| 1,778 to 1,800 | A witness's log filled. | 66, missed | | 1,977,085 | 589,550 |

In a sample of 4.9 million requests, 49,900 in a million were refused, unknown or later than 1 s. The check of 201 million records found no wrong answer. It could judge 1,967 of its million accounts only in part, as it counted 25,028 requests as unsettled, although the load tool reported none. We did not look into that difference.

The floor ran just afterward on eight trios. Three lost packets, which it cannot repair. The other five had a p99 of 93, 101, 158, 220 and 258 ms, far above [that of an hour before](where-the-time-goes.md#how-the-limits-are-counted). Outside the collapses, our p99 was no higher than those.

### What broke

1. **[The standbys swamped their callers](../bugs/standbys-swamp-their-caller.md),** from 27 s into the split. Shard 5, whose hosts took two to three cores each, sent 220 MB/s and at times applied nothing. Shard 0 followed, with 380 MB/s, and relapsed after the splits.
   At 928 s **we restarted twelve of the new spares with the trial patch** of that bug, which did not help. From then on the run was not of one build, and that restart set their copies back.
2. **A recruit kept changing its source.** One began its copy ten times in two minutes, going back and forth between the two replicas and their different checkpoints, and lost most of what it had each time. We saw this only beside the collapse, and [found a cause later](../bugs/copier-keeps-changing-its-source.md). The same copy took 49 s on an idle cluster.
3. **A starved replica was replaced by a spare that its shard's split needed,** as in the first run. The command stopped after 451 s, and shard 5 was never split.
4. **`clockwork restart` stopped once,** as the other replica of a shard was evicted between its check and its drain. It said so, and we went on with the remaining names. It could wait instead. A replica took 18 to 53 s, and a router 1 s.
5. **The witnesses' logs were too small, by our choice.** They had 1 GiB to fit the disks, where `init` asked for 4.4 and warned. Refusals began 95 s after the loss, when the replicas began to send up to eight times as much, and one log was full 20 s later. We think that a filling witness called the standbys, which is the first bug again.

## Was it the witnesses' load?

**Not by itself.** On eleven machines, one site of three was frozen under 100,000 requests a second, and a single witness of three cores took every shard. These are test builds of both releases, which are slower. Latencies are of the median second.

| Shards | Release | Refused or unknown | p99 before, after, in ms | The witness's datagrams a second | Its syncs | Its core thread |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 0.4 | 0 | 92, 32 | 9,600 | 1,900 | 31% |
| 8 | 0.4 | 0 | 68, 36 | 18,300 | 3,500 | 52% |
| 8 | This | 0 | 67, 47 | 8,500 | 1,900 | 33% |
| 12 | 0.4 | 0 | 59, 53 | 24,300 | 4,600 | 66% |
| 16 | 0.4 | 0 | 92, 76 | 28,800 | 4,700 | 81% |
| 16 | This | 0 | 99, 65 | 9,200 | 2,100 | 50% |

So [the pace](../decisions/witness-pace.md) cuts a witness's datagrams to a third, as it should. But 0.4 refused nothing with four times the shards that a witness had in the first run, and we found no small cluster on which it does. A datagram costs the core thread about 28 µs here, where we had assumed 50 to 100.

At full size, with eight shards and four witnesses, one site was cut off for 20 s under 3 million requests a second:

| Release | Refused and unknown while it was away | When it came back | Busiest witness's core thread | Cores stolen from the worst surviving replica |
| --- | --- | --- | --- | --- |
| 0.4, a billion accounts | 2,622,585 and 539,951, from the first second | 1,167,752 and 118,971 | 40% | 3.0 |
| This one, 80 million accounts with profiles | 937,267 and 97,492, none in the first 10 s | 1,461,575 and 602,669 | 36% | 2.7 |

**So both releases refuse, with witnesses that are mostly idle.** Each time one shard's surviving replica was starved by its host, and under 0.4 it applied only 249,000 requests a second at first. A shard cannot leave its last replica. With 15 shards, most of which had half that load, the target run refused almost nothing.
We did not count refusals by shard, so that cause is likely and not proven, and we did not find why the site's return refuses too.
The first run also had 20 spares, starved hosts and perhaps a full disk. Any of these may have been its cause.

## A blank replica set of 60 GB

**Seven of eight replicas were back after 71 to 143 s. The eighth was not back after five minutes, and its shard answered almost nothing meanwhile.** The aim was no refusal.

The cluster had 80 million accounts with profiles of 750 bytes, which is 8 GB for each replica, and four witnesses with logs of 4 GiB. Under 3 million requests a second, one replica set was killed, erased and started again.

| Shard | 3 | 4 | 6 | 7 | 2 | 0 | 5 | 1 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Serving again after, s | 71 | 80 | 91 | 98 | 100 | 113 | 143 | Not within 300 |
| Cores stolen from its source | 0.1 | 0.3 | 0.6 | 0.7 | 1.1 | 1.6 | 1.8 | 3.1 |

The seven sources sent 137 to 180 MB/s, and went on applying their whole load. The median rose from about 25 ms to between 88 and 133 for a minute.
Shard 1's source had been evicted as slow three seconds earlier, and now had to serve alone. It sent its copy at 24 MB/s, and changed epoch 30 times. About 360,000 requests a second were refused or unknown, which is one shard's share.
**Yet it applied 139,000 a second,** so it seems to have worked on requests whose deadlines had passed. An overloaded shard should answer what it can in time and refuse the rest, and this one did not. [The simulator has since shown why](../bugs/starved-last-replica-works-for-nobody.md).

Sixteen million requests were still unknown 30 s after the load. The check of 62 million records found no wrong answer, and could judge 44,273 of its 823,354 accounts only in part.

## What to do next

1. Limit the standbys that follow one shard, and repeat the target run with logs of the size that `init` asks for.
2. Make a starved last replica answer the part of its load that it can.
3. Keep a recruit with its source, and keep spares that a split has chosen from replacing a replica.

The runs of this entry and of the table took 471 core-hours. One opening of the accounts had to be begun again, by a mistake in our script.
