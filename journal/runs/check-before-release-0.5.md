# The last independent check before release 0.5

Date: 2027-01-10. The program was a test build of `bcd526af`, and the tester wrote none of it.
**No answer, balance or change was lost or wrong. One promise did not hold: a paused shard can still break the order across shards,** in more cases than were known.

All ran on real processes, on loopback, with folders in memory. The host had 32 cores and a load of 100 to 190, so the times show only large differences. No run that failed was repeated to make it pass.
The scripts that were written for this check are not kept. They used [the recorder](../data/check-of-the-mark-and-standbys/recorder.py) of [the check before](check-of-the-mark-and-standbys.md), and their steps are given below.

## The promises

These are the promises of the project's requirements, the README and [the guarantees](../../docs/concepts/guarantees.md).

| Promise | Checked by | Result |
| --- | --- | --- |
| An answer keeps its position on every replica that rejoins, and survives f failures and a restart of everything. | The audit, power cuts, copies | Held |
| With spares, a machine may be destroyed after false evictions. | The audit, hung spares | Held |
| Reads are linearizable, and no balance goes below its limit. | The audit, `clockwork check` | Held |
| An ID is applied at most once, a retry gets the first answer, and a refusal has no effect. | The audit, the recorder, retries of every kind | Held |
| Broken timing only delays or refuses. Faults within the bounds refuse nothing. | The audit | Held |
| A restarted replica serves nothing until it has caught up. | The audit, copies | Held |
| Positions follow real time across shards. | The audit, pauses beside cold starts | **Broken** by the latter |
| A transfer has both sides or neither, and every slot has the same sum. | The audit of transfers | Held |
| A presentment is posted once. | `purchases_random_faults_2x1` | Held |
| No leap of the wall clocks stops a shard. Ledger time never falls, and holds expire in time. | `clocks_leap_together_2x2`, the audit's scenarios with cards, `mark.py` | Held |
| The feed and the archive have every change once, in order. | The audit, copies, the archiver | Held |
| A backup is the ledger at one slot. A drain, move, split or upgrade loses nothing. | Both audits, `mark.py` | Held |
| Once faults end, every node comes back by itself. | All runs | Held |
| Sites, faulty memory, the lease of `accept-loss`, card numbers, security, and the peak's speed. | | Not checked |

## A paused shard still breaks the order

Each round paused all shards but one. That one made a cold start and answered. It was then killed, paused, restarted once more or left running, and the others woke: together, one replica at a time, or in stutters. Some rounds restarted the voters first.
The voters ran at every waking, no link was cut, and no clock was wrong. So neither the guarantees nor the known issues excused a breach.

| Seed | Cluster | Rounds | Decisions | The sampled breaches, in slots too low |
| --- | --- | --- | --- | --- |
| 7101 | Two shards, `crash_after` 200 | 32 | 17,097 | 6,740 to 7,324, in two rounds |
| 7102 | Three shards and a router, `crash_after` 200 | 23 | 28,144 | 8,450 to 17,604, in three rounds |
| 7103 | Two shards, default timing | 33 | 22,539 | 7 to 19,383, in two rounds |

Only a sample of each run's breaches was printed, so more rounds may have had one. The recorder's other checks found nothing, as its count of errors shows. A build from before the fix failed too, in at least five rounds of 13.

These steps show it most often:

1. Start two shards of two replicas, a spare and three voters. Connect to both replicas of shard 1.
2. Stop shard 0's replicas, and 40 ms later shard 1's. Let shard 0's go on, so that their replies wait in shard 1's sockets.
3. After 0.3 s, kill shard 0 and start it. Read one of its accounts, and kill it again.
4. Send a read for shard 1 on each connection, and wake its replicas.

| Variant | Rounds out of order |
| --- | --- |
| Those steps, with the default timing | **4 of 8**, by 8,200 to 18,300 slots |
| Those steps, with `crash_after` 200 | **2 of 6** |
| Shard 0 is not stopped in step 2 | **1 of 46** |
| The same, and shard 1's replicas stop 4 ms apart | 0 of 8 |
| The same, and they also wake 35 ms apart | **1 of 8** |
| Shard 0 is not killed again | 0 of 8 |
| Release 0.4 | 0 of 8 |

The bad rounds of the first two rows took as long as the good ones, which listen twice. So we think that the waker jumps to its guess, and that the old reply then takes it back. [The open bug](../bugs/paused-shard-wakes-with-nobody-to-ask.md) has that reading, which no changed build has confirmed.
We first suspected the voters' restart, and then a heartbeat of the shard's other replica. Eleven rounds with no read placed in the sockets beforehand, five of them with restarted voters, held. The regression script `time/paused_shard_reuses_slots.py` passed 42 times of 42, so it seldom meets this case.

## The other late changes

**The cost of the waking (`bcd526af`).** These are seconds until the next decision, as the median and the worst of 9 to 11 rounds, with two shards and the default timing. Every check of the record held.

| Fault | Before | Now |
| --- | --- | --- |
| A replica is killed. | 0.016, 0.037 | 0.015, 0.031 |
| A replica is paused. | 0.021, 0.031 | 0.022, 0.047 |
| A shard wakes. | 0.057, 0.059 | 0.057, 0.067 |
| All shards wake. | 0.067, 0.072 | 0.069, 0.079 |
| A shard wakes while the voters are paused. | 0.056, 0.066 | 0.054, 0.059 |
| All shards wake while the voters are paused. | 0.067, 0.072 | **0.507, 0.513** |
| All shards make a cold start. | 0.165, 0.287 | **0.371, 0.472** |

The last two are the designed waits. `mark.py` held with `7106 30 pause clocks wipe`, and with `7107 10 upgrade split pause`, which also goes back to 0.4.

**Hung spares (`152b1fea`).** `crowd.py` ran with `7104 45 disks first usual` and `7105 45 disks`. In 34 failovers with up to 23 of 24 spares hung, the shard served after 0.07 to 0.34 s, where it had taken up to 5.8 s. The load had no refusal, and its history passed.

**Copies (`6e373ca8`, `b332fd1a`).** One of three replicas came back empty, and copied about 27 MB at 4 MiB/s beside 6,000 requests a second of the mix `clearing` (seeds 7202 and 7207).
After each rejoin the other two were killed. The joiner's feed then began with exactly the bytes that the cluster had given before. Both histories passed `clockwork check`, which could not fully judge 21 accounts with unsettled requests.

| 2.5 s into the copy | What the joiner did |
| --- | --- |
| The source is paused for 0.7 s, and evicted. | In three logged rounds it went on. In one of them it changed its source 3.6 s after that was back, just after a new checkpoint there, and kept half of the parts. A fourth round changed too, and its log was not kept. |
| The source is restarted. | It changed its source, and served 8 s after its start. |
| The source dies. | It changed its source, and served after 11 s. |
| The third replica is paused for 0.3 s of every 0.7 s. | It kept its source, and served after 10 s. |

**Checkpoints (`5438635b`).** Two million accounts got 100,000 requests a second for 25 s, with a log of only 16 MiB and a checkpoint for each half of it. Nothing was refused, and every balance was right.

| Seed | Fullest log, before and now | p99 in ms, before and now |
| --- | --- | --- |
| 7208, some minutes apart | 82%, 86% | 12.6, 102.8 |
| 7209, in turn | 79%, 78% | 7.2, 6.5 |

In the slow run the load tool was late too, by 18 ms at p99, so we put it down to the host.

**Retries (`4894c5fa`).** 46,091 requests of 32 kinds, with 110 pairs of kind and outcome, were mixed in the same messages (seed 7201). All so far were sent again at once, after a failover, to a copied replica alone, after a cold start and after a split.
Each of the 152,401 retries had the first outcome, position, balance and payload. Kinds 57 to 59 and late requests were not among them.

**The archiver (`c10f8baf`, `4ff90364`).** It began 14 s behind a load of 60,000 a second, and was killed six times (seed 7203). Its 15 files had the feed's 2,803,967 records once each, by position, account, ID, posted change and balance. The feed's positions rose, each file was sorted, and there was no gap.

## The audits

[The audit](../../testing/audit/README.md) passed all 20 runs, of 19 of its 211 scenarios, with 4,386,918 decisions, 371,795 refusals and 55,775 unknowns.

| Seeds | Scenarios, in their order |
| --- | --- |
| 7301 and -7300 | `upgrade_split_and_restore_2x2`, `shared_pauses_2x3` |
| 7303 to 7308 | `shared_partitions_2x2`, `upkeep_everything_dies_2x2`, `copies_are_interrupted_3x2`, `purchases_random_faults_2x1`, `spares_random_faults_2x2`, `bursts_meet_their_retries_2x2` |
| 7309 to 7314 | `pause_without_the_arbiter_2x2`, `faults_within_the_bounds_2x2`, `routers_random_faults_2x2`, `clocks_leap_together_2x2`, `spares_keep_the_feed_of_a_copier_2x1`, `upkeep_of_every_kind_2x2` |
| 7401 to 7406 | `cards_everything_dies_2x1`, `spares_outlive_the_survivor_2x1`, `source_dies_during_a_copy_2x1`, `one_shard_fails_behind_routers_2x3`, `spares_keep_the_feed_of_a_copier_2x1`, `last_answers_reach_the_continuous_backup_2x2` |

These held too:

| Run | What it did |
| --- | --- |
| `transfers.py --seed 7204 --upgrade-from $CLOCKWORK_0_4 --restores 2` | 291,751 attempts, an upgrade, 22 kills and pauses, a split and two restores. |
| `transfers.py --seed 7206 --replicas 3 --routers --shared-processes --restores 2` | 181,764 attempts, 20 kills and pauses, a split and two restores. |
| `power_cuts_lose_nothing.py` with seed 7205, its controls and three rounds, on `strict` disks | 33 power cuts of 118 disks, five full disks, and 460,448 answers. |
| `cuts_during_a_copy_lose_nothing.py` | Seven aimed cuts, and 51,998 answers. |

## Changed tests

They were read, and not run.

| Change | Verdict |
| --- | --- |
| `2c2386c3`: the timed request of `leaps` | As strict about the shards. The limit, timing and draws stand, and with no connected gateway the drawn one is used. It would no longer see a step of the clocks that only cost some gateways their connections. |
| `7efce919`: `probe-crowds-out-a-clock` | Stricter about its bug, as the same bound must hold for 12 s in place of 5. But `exact-clocks` is an easier setting: this scenario no longer runs the sound code with clocks that have errors. |
| `e59440de`: the fuzz target `payloads` | As strict. The old demand was wrong for errands, which now have one of their own. Other kinds keep theirs. |
| `e59440de`: the fuzz target `accounts` | The old bound was wrong, and the new one is a little looser than it need be. A file with LF and more CRs is bounded by its CRs, although the reader counts its LFs. Lines must still rise. |
| `bcd526af`: `rule-14-shard-is-finalized-after-a-cold-start` loses its `revert` | As strict. Its steps are unchanged. The twin has the same steps, and demands the same check at the same step, though only with `crash_after` 200. |
| `bcd526af`: the model of cold starts | Stricter. The two old bounds have no pauses and keep their sizes, and the old flaws stay. |

## Not tried

The audit's other 192 scenarios. Those with `apis` need a program that was not built, so HTTP and ISO 8583 ran only as far as `purchases_random_faults_2x1` uses them, and the Python and Java clients not at all. `clocks_of_a_survivor_need_a_second` was not run.
Nor were a release build, over 100,000 requests a second, checkpoints of gigabytes, real disks, several machines, sites, the simulator or the model.
