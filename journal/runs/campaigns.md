# The long campaigns

**The bar.** On one commit: 100,000 simulator seeds, 200 random chaos runs with 20 of them at 500,000 requests a second, and 30
minutes of each fuzz target. Any failure means a fix and a new start. Before the first try, 10,000 seeds in a row had passed, and
we expected one campaign to do. It took five. [bugs.md](../bugs/early-bugs.md) has each bug.

| Commit | Simulator | Chaos | Fuzzing |
| --- | --- | --- | --- |
| `20fd3d6` | Stopped at seed 17987: **a good disk was wiped** | 200 of 200 | `frames` overflowed after 7 minutes |
| `1ed3295` | 3 of 100,000 made no progress; one was the simulator's own mistake | not run | the same overflow, not yet noticed |
| `e956a65` | Stopped at seed 45909: a link stood still | not run | stopped clean after 10 minutes |
| `57ea01d` | Stopped at seed 58055: a queue outlasted every deadline | not run | stopped |
| `463adcb` | **100,000 of 100,000**, 171 million decided requests | **200 of 200**, 20 at 500,000/s; 231 million records checked | **30 minutes of each of 10 targets** |

The last chaos runs had the seeds from 13359000 (20 runs), and from 13359100, 13359200 and 13359300 (60 each). The outside audit
passed on the same commit ([audit.md](audit.md)). All ran on one 32-core machine, at the same time as each other and at a load average of 35 to 140.

After the work on speed, etcd and holds, `238ef44` passed 100,016 fresh seeds from 641033319000. Only the even ones, which have no holds,
are as strict as before ([audit.md](audit.md)). `3ed2e10` passed 70 random chaos runs (30 from each of the seeds 7700100 and 7700200, and
10 at 500,000/s from 7700300), and each of the 14 fuzz targets had a minute. That is short of the bar.

With the operator's tools in, `86ed018` passed 204,800 seeds from 77100000000, and 224 chaos runs, half of them with drains. Then, on `4d4ef33`:

| Simulator | Chaos | Fuzzing |
| --- | --- | --- |
| 201,600 of 201,600, from 83500705600 | 200 of 200, 20 of them at 500,000/s, and 60 of 60 with drains | 19 targets clean for 30 minutes each. **`frames` and `probes` failed** within two minutes |

Both failures are mended in `59ae872`, which passed 20,000 seeds from 346666948000 and five minutes of each of the two. The bar has to be met again. A hostile reading of the same code had just missed the one in `frames`.

## With spares

These are the simulator's first campaigns with witnesses. They are far short of the bar. Each ran on the code that had the fixes for the one before.

| Seeds | Failed | Why |
| --- | --- | --- |
| 400 | 3 | Two evictions for losses within the bound, and a check that did not know of replacement |
| 1,200, and the same again | 5, then 2 | Five stalls, and two mistakes of the simulator |
| 2,500 | 4 | **An epoch on too few machines**, a stall, and two clusters that were drawn too small for their load |
| 3,000 | 7 | **A serving replica released as lost** (twice), too few machines again, a drain that never ended, and three mistakes of the check |
| 3,000 | 2 | Two stalls |
| 6,000 | 4 | A stall, a router behind a black hole, a slow replica's back-off, and one more cluster that was too small |
| 3,000 | 1 | A race in `accept-loss` |
| 3,000 from 500000 | 0 | |
| 3,000 from 700000, on `9307b12` | 0 | 11 ended early, with no good disk left |

Of the last 3,000 seeds, 2,481 answered with a witness, 633 had one supply the cut, 399 had two at once, 435 replaced a witness, 208 filled one, and 410 had a cold start with one.
A base moved in 783, a node was released in 594, a replica was replaced in 337, and the old machine served as a witness in 288. Only 25 evicted a slow member, so that rests mostly on scripts.
The outside audit found two stalls on real processes that no seed had shown, so expect more. Profiles that demand service with spares no longer draw a table of IDs that is too small for their
load: three seeds did, and their shards refused nearly every new request while they had all the members that they needed.

## At 422b011c and after

20,350 fresh seeds ran, from 810010000 on. Two builds between 422b011c and d2d7666a were rebased away, and are counted together. The other profiles that run only by name are `stale-peer`, `later-checkpoint`,
`long-outage`, `starvation`, `bad-clock` and `second-clock`.

| Code | As drawn | `lasting-faults` | `old-arbiter` | `lost-feed` | Others by name | Failures |
| --- | --- | --- | --- | --- | --- | --- |
| 422b011c | 2,500 | 400 | 700 | 500 | | [A hole in the feed](../bugs/interim-epoch-checkpoints-past-the-witness.md) |
| Between | 7,500 | 400 | 700 | 500 | 400 | [Two stalls](../bugs/new-standby-looks-wiped.md), and two faults of the checks |
| d2d7666a and b063c66d | | | 500 | | 400 | One fault of the checks |
| be223d97 | 1,500 | 200 | | 400 | | None |
| 65147b3b | 1,100 | 450 | 1,050 | 500 | | [A wrong order](../bugs/request-arrives-while-the-clock-is-set.md) and [a stall](../bugs/hung-replica-hides-a-retired-witness.md) |
| d8cb59c0 and its parent | 250 | 100 | 200 | 100 | | [A stall that is open](../bugs/only-member-replica-hears-only-its-witness.md) |

Twice the checks demanded recovery where [an empty arbiter needs an operator](../bugs/empty-arbiter-and-a-blank-last-member.md). Once a feed filled its budget by fetching older blocks, and the audit took that for a loss.
Seed 42029025 of `old-arbiter` once failed the feed's audit on a build that is gone. With its 29 neighbours it was run at f9a500ae, d8d4ad88, d150f537 and 39c5e96a, and none failed that audit. At the middle two
it meets [a stall](../bugs/replica-missed-two-replacements.md) that is fixed.

No random profile moves a replica or gives one up. So about 1,700 scripts were generated that mix faults with moves, drains, changes of the number of replicas, `give-up` and accepted losses. They found four bugs that no seed had shown:
[clocks that part](../bugs/probe-crowds-out-a-clock.md), [a stop beside a ready spare](../bugs/successor-ignores-a-vacant-place.md), [a member too many](../bugs/member-without-a-place-stays.md) and
[epochs in vain](../bugs/short-epoch-is-sealed-in-vain.md). The generator was not kept. Three things that it showed were left as they are, and have no test:

- A spare whose drain is blocked does not become a replica, so the shard stops once that spare's witness is full.
- `min_copies` does not fall after a removal while one of the remaining replicas drains, so a shard that was already short stays stopped. In both cases a restart of the process would end its drain.
- A witness once said that its log was full just after it had skipped ahead. That was not traced.

Another 400 scripts restarted the arbiter beside at most f failures, and those that stalled at 65147b3b were run at 422b011c too. The stalls that were new came from [a removed replica](../bugs/removed-replica-is-awaited-after-a-power-cut.md),
[a listed standby](../bugs/power-cut-waits-for-a-listed-standby.md) and [a pause](../bugs/pause-beside-the-arbiter-while-a-replica-is-down.md). Most of the 87 stalled at both, and not all of those were traced. 80 scripts with bad links, disks and files
beside a spare that has a place showed no endless changes of epoch.

Each of the 24 fuzz targets ran for two minutes at 422b011c, with 21 million inputs in all, and found nothing.

## At 0387cf31

21,730 fresh seeds ran, from 1200000000 on: 13,042 as drawn, 2,200 of `lasting-faults`, 3,250 of `old-arbiter`, 2,200 of `lost-feed`, and 1,038 of the other profiles that run only by name.
None lost data or gave a wrong answer. Three failed, and none of them was fixed or has a script of its own:

| Seed | What happened |
| --- | --- |
| 1200017695 of `lasting-faults` | One replica's disk hung, and the other was then cut off from all but the arbiter, where it won an epoch that answers nothing. This is [the known stall](../bugs/only-member-of-a-short-epoch-is-destroyed.md) for such a member. |
| 1200019135 of `lasting-faults` | The only steady member's clock ran 15% fast, with a retry window of 47 ms and 32 KiB for IDs. The shard served, but one new request got no decision in 20 s. Ledger time was a second ahead, which may be the cause. It was not traced. |
| 1200011298 of `old-arbiter` | A replica that had missed an epoch, while the arbiter was empty, warned that no spare had room to replace a replica that was in fact a member. It was not traced further. |

Another 5,076 seeds of all those profiles ran at de6a50ef, from 1300000000 on, and none failed.
Each of the 25 fuzz targets ran for two minutes at 8f286b3d, sharing nine busy cores, and found nothing.

Every search of the model ended at that commit, and none broke a promise. Before that, 8,100 seeds ran at ffc4e730, of which one found [a stall](../bugs/new-replica-never-asks-a-standby.md), 1,200 at d9d9461a, of which one stalled as Rule 21 must,
and 700 at c986db49.

## With the voters

101,600 fresh seeds ran on 2027-01-08, from 10000000 on, as 28 processes of `--seeds 200 --threads 1`. About one in eight has a voter with an old disk, and one in eight a blank one. None gave a wrong answer.

| Commit | Seeds | Ended early, beyond the assumption | Failed |
| --- | --- | --- | --- |
| 9f0880a1 | 61,600 | 91 | 10023299 and 10023985, both faults of a check, and mended: [the feed's](../bugs/simulator-stops-waiting-for-a-feed.md) and [that of progress](../bugs/simulator-demands-a-decision-after-the-retry-window.md) |
| 25f9a5f1 | 40,000 | 66 | 10088224, which still fails |

Seed 10088224 draws `give_up_silent_replicas`, a setting for tests that is off by default. A replica counted 81 ms of its peer's silence, which is that run's `replace_after`, and gave up its disk as the setting says.
The check of copies did not count the peer as silent, and so called that release groundless. We suspect that it takes the peer's datagrams, which a fault had delayed by 49 ms, for signs of life where the replica does not. That was not confirmed, and neither side was changed. The setting has [since been deleted](../decisions/fast-failover.md).

## At 15e03a38 and after

These ran at 15e03a38, from seed 5700000000 on, as six processes of `clockwork-sim --profile NAME --from N --seeds 100 --threads 1` on a busy machine.

| Profile | Seeds | Seeds in a core's minute | Failed |
| --- | --- | --- | --- |
| `lasting-faults` | 1,800 | 43 | None |
| `sites` | 1,700 | 23 | None |
| `splits` | 1,700 | 25 | [5700000733](../bugs/child-counts-time-from-a-clock-that-was-set-back.md), which is fixed |

With the code of ec297566, from seed 5710000000 on and 50 at a time, none failed of 2,550 as drawn, 800 of `lasting-faults`, 800 of `sites` and 800 of `splits`.
A core ran 82 of the first kind in a minute.

We also built 0387cf31, and traced its two unexplained seeds.

- Seed 1200011298 was [a false warning](../bugs/restarted-witness-passes-for-a-member.md) that today's code still gave. It is fixed.
- In seed 1200019135 the shard answered within 5 ms, but with `too_old`. Ledger time was a second ahead of the gateways, as Rule 5 allows. So a new ID was already older than the retry window of 47 ms, and Rule 12 let the full table refuse it.
  That takes a window shorter than the 5 s by which ledger time may lead, and the default is 120 s. Nothing was changed.

Seed 10088224 was not traced, as the setting that it needs is gone.

## What we learned

- **No run gave a wrong answer, but one lost a shard.** It took rot in one entry, a restart and a power cut in the right order, and
  neither the model nor 200 chaos runs had come near it. The model has no rot under a running node.
- **The rest were failures of progress, at a rate of one to three in 100,000 seeds.** Any change to the protocol makes every seed a new
  run, so a clean campaign shows that such failures are rare, not that none is left. Expect the next campaign to find another.
- **Most of them needed odd settings,** such as one command in a frame or a socket buffer below the MTU. Drawing the settings from the
  seed found more than drawing the faults did.
- **Fixing a check can loosen it.** The mend for seed 26261 doubled the runs that end early, as beyond the assumption, from 569 to
  1,070. Only that count showed it. The check was tightened in the next commit that touched code, which changes nothing that ships,
  and all 100,000 seeds were run again: none failed, and 656 ended early. No test fails yet if that count grows.
- **One process for each core is the way to run it.** With 24 to 26 threads in one process the simulator kept only 14 cores busy, and
  took 21 minutes. As 24 processes of `--from N --seeds 1000 --threads 1` it took 7. We suspect the kernel's lock on a process's
  memory map, as every simulated ledger maps its own.

## At 8a37d734

| Runs | Failed |
| --- | --- |
| 6,000 fresh seeds, from 77000000 | 3: [a wrong check](../bugs/simulated-operator-gives-up-a-restarting-member.md), and twice [a stall that is still open](../bugs/voters-deny-their-own-correction.md) |
| 500 each of `lasting-faults`, `partial-faults` and `sites`, from 78000000 | 0 |
| 500 of `lost-feed` | 1: [a panic](../bugs/joiner-appends-an-entry-twice.md) |

The suite of models was stopped after 104 checks, none of which had failed. The fuzzer and the model of purchases were not run.

## With a stream for each part of the world

These ran on 2027-01-10, on a machine at a load of 100 to 500, around [that change](../decisions/simulator-without-luck.md). The aim was 20,000 fresh seeds after it, and about 1,900 ran.

| Code | Runs | Failed |
| --- | --- | --- |
| 848149f2, before it | Seeds 0 to 999 without spares, and 0 to 399 with them | None |
| e50cc1fc, after it | The same | 875: [the stall after a correction of the clocks](../bugs/voters-deny-their-own-correction.md). It passes under the new rule for time. |
| e50cc1fc | 1,200 fresh seeds, from 9200000000 | None |
| a09b5206, with one loop and a backup | 300 from 9300000000 | None |
| 5e41e7c6, with the new rule for time | Seeds 0 to 999 without spares, and an unknown part of the 400 with them | 127, 376, 383 and 785 |
| 5e41e7c6 | 250 from 9400000000, and 125 of `leaps`, `bad-clock` and `long-outage` from 6420000 | 6420014 of `leaps`, whose ledger time was still 16 s off at the end |

In seeds 127 and 383 a late request was decided again. The simulator's archive took its end from the last change of any shard, and shards now have ledger times of their own. The real archive goes by the account's shard, and now the simulator's does too. That is by reading: the mend shifts both runs, so their passing proves little.

In seed 376 an old router came back after finalizing, and the simulator had no model of the greeting at which a real one stops. In seed 785 one shard's slots ran 6 s ahead within half a second, after its faults had ended.
