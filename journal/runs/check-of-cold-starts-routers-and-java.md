# A check of cold starts, routers, failing feeds, transfers and Java

Date: 2027-01-10. This is an independent test of 307e5512, on real processes of the dev profile. They shared ten cores of a machine with a load of 100 to 220, so it says nothing of speed.

**No money was made or lost, and nothing was applied twice.** One promise broke: [a shard that was down reuses another's slots](../bugs/shard-that-was-down-reuses-slots.md).

## Method

New scenarios ran on [the outside audit](../../testing/audit/README.md), whose traffic and checks were unchanged. They are not in the repository.
The load tool sent 5,000 requests a second unless a row says otherwise, and a probe asked every node and router. Each run had a network of its own.
The 22 records that were judged have 10,006,429 decided attempts, 1,109,572 refused ones and 432,887 unknown ones. Six runs of the audit of transfers have 659,248 more.

## The promises

They are from the project's brief, [guarantees.md](../../docs/concepts/guarantees.md), and the pages on the feed, upgrading, transfers and Java.

| Promise | Result |
| --- | --- |
| An acknowledged effect survives crashes and a restart of everything, at one position on every replica | Held |
| One order explains every answer, reads included | Held |
| No balance goes below its limit | Held |
| An ID is applied at most once, a retry gets the first answer, and a refusal has no effect | Held |
| Pauses, losses and partitions only delay or refuse, and a restarted replica gives no stale answer | Held |
| Positions follow real time within a shard | Held |
| They do so across shards, unless a partition or a jump puts their clocks apart | **Broken** |
| Once faults end, every node comes back by itself | Held |
| An upgrade loses nothing, and finalizing names each obstacle and can be run again | Held |
| Gateways and routers of 0.4 work with this release's | Held |
| The death or pause of some routers costs no answer | Held with routers of 0.4, and not demanded of the new ones |
| A failed write or sync stops the process, and the feed still has every change once | Held |
| A transfer has both sides or neither, and every slot has the same sum of money | Held |
| A Java future ends in time with a decision, a refusal or a doubt, `close` waits, and a wrong argument sends nothing | Held |

Wrong clocks, power cuts, sites, cards, clearing, faulty memory and accepted losses were not tried. Nor were the Python client, ISO 8583, or Java's `transfer`, which came later.

## Cold starts

| Scenario | Shape | Seed | Cold starts | Decided | End |
| --- | --- | --- | --- | --- | --- |
| The audit's `upkeep_random_faults` | 2x2 | 12 | Not counted | 658,237 | Held |
| Shards stop up to 5 s apart, and start in a random order | 2x3 | 1 | 12 | 572,214 | Held |
| The same | 3x2 | 2 | 12 | 453,670 | Held |
| The same, with routers and a spare | 2x3 | 1 | 10 | 357,219 | Held |
| One shard restarts three times while the other is down, and then the other is back first | 2x2 | 1 | 2 | 153,173 | **Wrong order** |
| An upgrade, in which one shard is cut off from the voters at finalizing, and killed | 2x2, 2x3, 2x2 | 1, 3, 5 | 9 | 1,051,425 | Held |
| An upgrade, in which one shard is killed as finalizing begins | 2x3, 2x2 | 2, 4 | 6 | 441,824 | Held |

In six of the cold starts the first node had an empty folder. In each upgrade the other shards restarted twice before the killed one came back. With seeds 2 and 4, `upgrade --finalize` named the dead nodes, and succeeded later.

The wrong order needs no load. Each cold start takes a shard about 10 s further beyond the date, and the log of a shard that is down knows nothing of that. The audit's other checks held on the same record.

| Program | Cold starts that shard 1 missed | Slots by which its answer was too early |
| --- | --- | --- |
| 307e5512 | 1 | None |
| 307e5512 | 2 | 10,391 |
| 307e5512 | 3 | 20,720, and 20,750 if the voter kept running |
| e5a609ba | 3 | 10,513 |
| Release 0.4 | 3 | None |

## Routers

One to three of three routers were killed, paused or cut off from the nodes, for 15 ms to 2.5 s. A packet filter also took the gateways' datagrams, their streams or both, one way or both ways, or 30% of the datagrams.

| Load tool | Routers | Also | Faults | Datagrams to routers | Decided |
| --- | --- | --- | --- | --- | --- |
| New | New | 10,000 a second | 44 | 367,316 | 824,707 |
| New | New | 20,000 a second | 44 | 74,262 | 1,217,606 |
| New | 0.4 | An edge of each release | 33 | 226,424 | 410,418 |
| 0.4 | New | An edge of each release | 33 | 225,069 | 440,071 |
| 0.4 | New | Finalized under that load | 22 | 144,848 | 745,910 |
| New | 0.4 | The audit's `routers_die` and `routers_freeze` | Not counted | Not counted | 370,009 |

All six held. The counts of datagrams do not tell questions from requests.

## A failing feed

In three runs, writes or syncs of the feed's files failed with `ENOSPC` or `EIO`, on either replica or on both, with and without a spare. That struck a node 29 times.
Each time it exited with 1, and its last line named the file and the cause. None panicked. Among 599,794 decided attempts, the feed's readers got every change once.
`power/failed_sync_of_the_feed_leaves_a_hole.py` held too, on a device that really filled, with 22,700 payments.

## Transfers

`testing/audit/transfers.py` ran with a partition laid over each of its faults: between replicas, between shards, and from the voters or the routers, one way or both ways. Every run split a shard, and held.

| Seed | Shape | Transfers debited | Partitions | Kills and pauses | In transit at a restore |
| --- | --- | --- | --- | --- | --- |
| 1 | 2x2 | 4,901 | 16 | 10 | 2 |
| 2 | 2x3 with routers | 14,933 | 18 | 12 | 7 |
| 3 | An upgrade from 0.4 | 10,046 | 18 | 10 | No restore |
| 4 | 3x2 in shared processes | 10,881 | 16 | 11 | 3 |
| 5 | An upgrade from 0.4, with routers | 19,864 | 14 | 10 | No restore |
| 6 | 2x2 | 12,877 | 14 | 7 | No restore |

Seeds 5 and 6 ran on a build from two minutes before eaf95700 landed, and with its stricter checker.

## Java

Three runs had 60 kills and pauses, of one process, a whole shard or everything, and one had 11 of the routers' faults too.

- Four threads shared a client, with timeouts from 1 ms to 2 s, and it was closed during some outages. Its 212,510 calls went into the audit's record. All ended, the latest 357 ms after its timeout.
- Another 801 clients were closed under four senders, who also cancelled futures. Of their payments 81,856 were approved, 50,641 were in doubt and then retried, and 78,906 were refused and never retried. The debits were exactly the first two, 132,497.
- 31 wrong arguments were each thrown at once, 42 times. Missing files, a bad address, a forbidden call and a wait in a callback each gave an error that says what to do.

## After the last fixes

A second independent tester made nine runs on 92649dac, each once, and all held. Five were of `testing/audit/transfers.py`, with seeds 1 to 5: 441,274 attempts, 51,385 debits, 27 kills, 29 pauses, five splits, three upgrades from 0.4, and a restore with 17 transfers in transit.
Two of the upgrades had extra transfers, sent once the new program ran everywhere. All 2,789 that were answered before `upgrade --finalize` began were `unavailable`. Of the 7,503 that overlapped it, 4,873 were `unavailable` and none was `invalid`, and five kinds of unsound transfer were still `invalid` afterwards. No run on a program without the fix shows that this traffic meets the race.
The other four were `routers_random_faults_2x2`, `shared_random_faults_2x3`, `spares_random_faults_2x2` and `voters_random_faults_3x1`, with seed 1 at 5,000 requests a second. They had 510,604 decided attempts, 26,201 refused ones and 7,518 unknown ones.
While some process still runs 0.4, the audit of transfers excuses any refusal of its few probes, from any process. The manual allows only `invalid` and `forbidden`, from the old one. These runs had 69 `invalid` there, and no other that needed the excuse.

## Mistakes of the check

Two runs never began, as the script gave release 0.4 an option that it lacks. In a third, finalizing was rightly refused for an edge of 0.4 that `dev` had started. All three were run again with the same seed, and are counted above.
The first run with a failing feed demanded the words "No space left on device" where the node says "the disk is full". Those four complaints were its only ones, and the later runs take the node's words.
The checks of Java's own counts and of the nodes' last lines have no forgery.
