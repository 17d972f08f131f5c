# Checks of the promises from outside

[The 95 promises](../promises-of-0.1.md) were checked by somebody who wrote none of the code. Every node, spare, router, edge and arbiter was a process of its own. Clients recorded
what they sent and got back while those failed under load, and the record was then checked.

## At bd7595f

**No run lost, doubled or contradicted an answer.** Two stalls and one false report were found. The host was busy with other work, at a load of 40 to 350 on 32 cores.
The clusters' files were in memory, except for the power cuts.

### What was found

1. **A full arbiter still stopped a healthy shard (P31).** `power/arbiter_with_a_full_disk_stops_a_healthy_shard.py` showed its bug in 4 runs of 5. With 1.5 s between the filling of the disk and the pause, it held
   in 4 of 4. By reading, the arbiter reuses a probe that succeeded just before the disk filled.
2. **A joiner whose copy outlasts the log may copy for ever (P26).** With three replicas, no spare, `min_copies = 2`, a log of 4 MiB and 20,000 requests a second, an emptied replica with a disk slowed by 60 ms was still joining
   after 45 s and 31 copies. At e3b3163 it served after 3 s, twice. This is the cost of no longer letting a joiner stop its shard. Payments went on.
3. **`status` once exited with 1 although every shard served (P82).** That was during an election in a sound etcd. By reading, it takes the leaders of two terms for a split. 23 staged elections did not show it again.

### Random faults

An outside client speaks the gateway protocol, HTTP and ISO 8583, beside feed readers, an archiver, backups, restores, imports and clearing files. Its checker replays every answer, and noticed all 20 breaches that were planted in a record.
In all there were 1,348 faults, 1,977,510 decided answers, 22 replacements and 26 restores. A process of the arbiter came back old 22 times, and empty 17 times.

| Layout | Episodes | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- | --- |
| 2x1, spares 1 | all | 509899426 | 126 | 94,030 | Held |
| 2x1, spares 2 | old_arbiter | 576956465 | 39 | 98,835 | Held |
| 3x1, spares 2, etcd | old_arbiter, storm | 670224519 | 44 | 106,709 | Held, once the model knew change 1 |
| 2x2, spares 1, routers 2 | all | 846002417 | 251 | 191,224 | Held, once the model knew change 1 |
| 2x1, spares 1, replaced after 1.5 s | ambush, storm, replace | 992201653 | 155 | 231,978 | Held |
| 3x1, spares 2, replaced after 1.5 s | ambush, storm, replace | 315179568 | 154 | 127,364 | Held |
| 3x1, spares 2, etcd | all | 623043807 | 38 | 81,561 | Held |
| 2x2, spares 2, routers 2, replaced after 1.5 s | ambush, storm, replace | 534617938 | 80 | 179,863 | Held |
| 2x1, spares 0 | all | 914920146 | 92 | 119,892 | Held |
| 3x1, spares 3 | old_arbiter, evict_then_destroy, accept_loss, outage | 854181420 | 106 | 175,871 | Held |
| 2x1, spares 1 | old_arbiter, lose_arbiter, change, upkeep | 187545903 | 69 | 181,227 | Held |
| 2x1, spares 2, etcd | old_arbiter, ambush | 267496082 | 72 | 183,455 | Held |
| 2x1, spares 1, replaced after 1.5 s, long profiles | ambush, storm, replace, evict_then_destroy | 723734571 | 122 | 205,501 | Held |

The checker was written for e3b3163, and is not in this repository. It was changed in these ways, for behaviour that changed on purpose:

1. A partial reversal that comes first reduces its debit, and an `authorize_up_to` then names what it took in the end.
2. A final 0220 that finds no open hold reverses that hold's ID. The checker demands that record then, and forbids it otherwise.
3. A replica that was only replaced no longer counts among the f failures, which is stricter.
4. The episode `old_arbiter` is new. The arbiter, alone or with a spare, or one or all members of etcd, come back old or empty while the side that knows better is away. No operator may help.
5. A blocked card's reversal must show no balance, and must give the money back.
6. An empty arbiter now catches up before `init --configuration` can refuse. The command must then change nothing, and must refuse where too few are left to catch it up.

### Single promises, and power cuts

| Run | Layout | Result |
| --- | --- | --- |
| The ledger's rules, the edges and the commands | 2x1, a spare | 19 of 19 checks held. |
| Cards | 2x2, a spare | 2 of 2, after change 5. |
| Security | 2x1, a spare | 11 of 11, after change 6. |
| Drains, restarts and changes under load | 2x2, a spare, two routers | 13 of 13. |
| Faults within the bounds, with the default timing | 2x1, a spare | 3 of 3. |
| `accept-loss`, and restores beside an archive | 2x1, 2x2 | 4 of 4. |
| `demo`, `dev`, and backups of formats 1 to 5 | | 8 of 8. |
| `testing/regressions/run.py BINARY power` | Each script's own | 5 of 6, and finding 1. Seed 266446 had 57 power cuts, 26 full disks and 531,678 answers. |

### testing/audit

There was time for 147 of its 191 scenarios. Each has its layout in its name. Most of those left out repeat a fault with the operator's tools or the APIs in the traffic.

| Scenarios | Seed | Passed | Answers | Failed |
| --- | --- | --- | --- | --- |
| Kills, pauses, partitions, bad disks, cards, datagrams, floods, etcd | 662657778 | 63 of 65 | 9,329,552 | A, B |
| Every `spares_` scenario | 1992029021 | 31 of 31 | 8,513,368 |  |
| Every `purchases_` scenario, and eight of the APIs | 533560902 | 12 of 13 | 4,660,379 | C |
| The operator's commands and the feed | 3841681053 | 18 of 19 | 6,534,216 | D |
| Clocks and routers | 2441069635 | 13 of 14 | 3,249,174 | E |
| The feed, shards, and A and B again | 40181021 | 8 of 8 | 1,515,130 |  |

- **A.** `etcd_loses_its_majority_3x1` met finding 3 before its first fault. With the later seed it passed.
- **B.** `swap_answered_late_3x1` missed its stage: it froze the arbiter 45 ms after the seal, and the swap had taken 33. With the later seed it passed.
- **C.** `apis_decline_what_they_do_not_understand_2x1` was out of date. A refund can now be reversed, so such a reversal that quotes a payment is refused with `94` instead of `12`. It still has no effect. The mended
  scenario timed out twice before its first step: its own timer of 10 ms fired fewer than 50 times in 37 s, while the cluster decided over 200,000 requests in one epoch. At a higher priority it passed.
- **D.** `upkeep_drains_keep_two_replicas_3x1` is finding 2.
- **E.** In `routers_lose_a_path_2x2`, one request of 441,588 passed its deadline of 2 s, while the load tool itself ran up to 0.3 s late. At a higher priority the slowest took 1.58 s, and 1.52 s at e3b3163, so this is put down to the host.

### Verdicts

*Held* means that these runs tried the promise and saw no breach. It says nothing against the README's known issues, which need cases that these runs did not stage.

| Promises | Verdict |
| --- | --- |
| P1 to P25 | Held. |
| P26 | **Broken:** finding 2. |
| P27 to P30 | Held. |
| P31 | **Broken** with a full arbiter: finding 1. Held with one that is down, old or empty. |
| P32 to P81 | Held. Of P36 only floods of payments were tried, and of P78 only the Rust client. No archive or backup was in a bucket. |
| P82 | **Broken** once, on the safe side: finding 3. It never reported health falsely. |
| P83 to P93 | Held. Of P87 only missing and foreign certificates were tried, and no replay on the network. |
| P94 | Not checked here. CI runs it. |
| P95 | Held for `dev` and the README's first payments. The guides' other examples were not checked. |

## At 10b33e5

A short check after 26 more commits, with the same checker. The three findings above were not tried again.

| Run | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x2, a spare, two routers | 1052698117 | 80 | 132,863 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 997937272 | 43 | 97,851 | Held |
| Single promises: the rules, cards, security, `accept-loss` and restores | | | | 36 of 36 |

## At 4d04477

The same checker ran once more, with fresh seeds, on a host with a load of up to 240 on 32 cores. **No run lost, doubled or contradicted an answer.** Of its 17 runs 16 held, and one crashed.

| Run | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x1, a spare | 244418699 | 375 | 441,791 | Held |
| 2x2, a spare, two routers | 393285439 | 266 | 393,339 | Held |
| 3x1, two spares, etcd | 16615243 | 363 | 389,783 | Held |
| 2x1, a spare, replaced after 1.5 s | 941459781 | 316 | 467,568 | Held |
| 3x1, two spares, replaced after 1.5 s | 666154527 | 333 | 367,728 | Held |
| 2x2, two spares, two routers, replaced after 1.5 s | 477175616 | 326 | 405,438 | Held |
| `old_arbiter`: 2x1, two spares | 574724105 | 241 | 341,062 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 774333141 | | | **The checker crashed** |
| The same, with the crash mended | 774333141 | 90 | 311,344 | **Stalled** |
| Single promises, in six runs | | | | 57 of 57 |
| testing/audit: spares | 2155010595 | | 1,285,324 | 6 of 6 |
| testing/audit: purchases, APIs, upkeep, clocks and routers | 3177102864 | | 1,352,343 | 6 of 6 |
| The `power` scripts | 724325 | | 577,238 | 6 of 6 |
| The three `python_` scripts, which ran beside those 17 | | | | 3 of 3 |

**The run with etcd.** The checker crashed after 25 s, before it had checked its record, as it tried to delete the folder of an emptied member that had not yet made one. A copy that allows for a missing folder ran once with the same seed.
It found no wrong answer, but reported P24: the shard did not serve 60 s after the faults had ended. Two of etcd's three members were empty by then, and waited for an operator, as docs/operating/operating.md says. That is beyond the conditions of P32.

Both runs got there through a stall that is not mended. **A single member of etcd that comes back with an old folder may not catch up.** It then panics at each start with `tocommit is out of range`, while the other two serve.
The checker excuses every exit of etcd and does not wait for all three members, so it went on to harm a second one. Its verdicts on P24 and P35 therefore say nothing of single members of etcd.

**The three findings at bd7595f.**

1. The full arbiter is fixed. Its script held in 6 runs of 6.
2. The joiner that copies for ever is [still open](../bugs/joiner-never-catches-up.md), so P26 is still broken. It was joining after 45 s and 34 copies, and no payment was refused.
3. `status` now asks etcd again before it calls an election a split. It was right in 8 staged elections of 8, but such elections did not show the bug before the fix either.

## At 9cb18c31 and 4564f2a8

Somebody else who wrote none of the code ran the same checker, with fresh seeds and 120 s of faults in each run. The runs shared six busy cores, on a host with a load of 55 to 290 on 32. The clusters' files were in memory,
except for the scripts of the known bugs. **No run lost, doubled or contradicted an answer.** One stall was found.

### What was found

**With three replicas, two machines that are down, a restart and an election in etcd stop a shard (P23).** A replica and a spare were down. A second replica and one member of etcd restarted. The third replica never stopped, and
the other spare and all of etcd ran, but the arbiter stayed `catching up` until the two machines came back. No answer was lost.

To stage it, take three replicas, two spares and etcd, and kill `r2s0` and `spare1`. When the shard serves again, kill `r1s0` and etcd, and start both 3 s later with their disks. There was no service for 30 s at 4564f2a8
and at 5663576. There was at e3b3163, and at 4564f2a8 if `r1s0` was only paused. Each of those ran once. By reading, this is a cost of Rule 21: two silent processes and a restarted one, whose disk may be old, make up `min_copies`.

### Random faults

| Commit | Layout | Episodes | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 9cb18c31 | 2x1, a spare | all | 395775925 | 320 | 277,077 | Held |
| 9cb18c31 | 2x2, a spare, two routers | all | 295280142 | 240 | 171,082 | Held, in a second run: see change 7 |
| 9cb18c31 | 3x1, two spares, etcd | all | 972114233 | 72 | 73,721 | Held |
| 9cb18c31 | 2x1, a spare, replaced after 1.5 s | ambush, storm, replace | 292315038 | 206 | 234,242 | Held |
| 9cb18c31 | 3x1, two spares, replaced after 1.5 s | ambush, storm, replace | 1007432384 | 161 | 217,413 | Held |
| 9cb18c31 | 2x2, two spares, two routers, replaced after 1.5 s | ambush, storm, replace | 432003007 | 173 | 234,666 | Held |
| 9cb18c31 | 2x1, two spares | old_arbiter, lose_arbiter, accept_loss, outage | 106481808 | 147 | 235,533 | Held |
| 9cb18c31 | 2x1, two spares, etcd | old_arbiter, ambush | 972525185 | 88 | 196,284 | Held |
| 4564f2a8 | 2x2, a spare, two routers | all | 738962124 | 197 | 90,413 | Held |
| 4564f2a8 | 3x1, two spares, etcd | all | 842992276 | 15 | 24,672 | **Stalled,** as above |
| 4564f2a8 | 2x1, a spare, replaced after 1.5 s | ambush, storm, replace | 272745785 | 109 | 126,135 | Held |
| 4564f2a8 | 2x1, two spares | old_arbiter, lose_arbiter, accept_loss, outage | 301343231 | 147 | 213,478 | Held |
| 4564f2a8 | 2x1, two spares, etcd | old_arbiter, ambush | 982208272 | 157 | 231,452 | Held |

The checker was changed in two more ways, which nobody else has reviewed. It then still noticed all 20 planted breaches.

7. A final 0220 whose hold is yet to come now leaves a `deduct_hold` in the feed. The checker crashed on that kind, and that run's record was lost unchecked. It now replays the kind as docs/reference/wire.md describes it.
8. It allows for a member of etcd that has no folder yet.

### Other runs

| Commit | Run | Seed | Result |
| --- | --- | --- | --- |
| 9cb18c31 | Single promises, in seven runs | | 61 of 61 |
| 4564f2a8 | The same, without the drains and the faults within the bounds | | 45 of 45 |
| 9cb18c31 | testing/audit: the 44 scenarios that had not run since e3b3163, and one more | 2801736387, 3758304656, 4106420675 | 44 of 45, and F |
| 4564f2a8 | testing/audit: 23 others | 3368318290, 219455847 | 23 of 23 |
| 9cb18c31 | The review's scripts for lost answers and stalls | | 64 of 65, and G |
| 9cb18c31 | The joiner with a slow disk, finding 2 at bd7595f | | It served after 4 s. |

The other 123 scenarios of testing/audit, the other 63 scripts and the random power cuts were not run here.

- **F.** `upkeep_backup_loses_its_sources_2x2` failed with seed 2801736387, and was not run again. Its cluster has `min_copies = 1` and no spare. `r0s1` fell silent with no fault injected, while the six cores were over 98% busy, and the arbiter
  recorded its eviction 34 ms before the scenario killed `r1s1` to empty its disk. The only member's disk was then gone, which is beyond the conditions of P17 and P61. The shard refused requests, and the backup ended with an error.
- **G.** `destroyed_replica_and_a_restart_stop_the_shard.py` shows its [known bug](../bugs/destroyed-replica-and-a-restart.md). The three `python_` scripts first lacked the package, and held once it was built.

### Verdicts

*Held* again means that these runs tried the promise and saw no breach. They did not stage the README's other known issues, which stay broken promises.

| Promises | Verdict |
| --- | --- |
| P1 to P22 | Held. Of P21 failed syncs and full disks were tried, and no power cuts. |
| P23 | **Broken:** the stall above. |
| P24 to P26 | Held. |
| P27 | Held as it is worded. The brief's promise behind it, L6, is **broken:** G. |
| P28 to P31 | Held. |
| P32 | Held where two machines fail and nothing else restarts. |
| P33 to P86 | Held. Of P35 the exits of etcd's members are excused, of P36 only floods of payments were tried, and of P78 the Python client only by three scripts. No archive or backup was in a bucket under faults. |
| P87 to P93 | Held. Of P87 only missing and foreign certificates were tried. |
| P94 | Not checked here. CI runs it. |
| P95 | Held for `dev` and the README's first payments. The guides' other examples were not checked. |

## At cdebe001

Somebody else who wrote none of the code ran the same checker once, unchanged, with fresh seeds and 200 s of faults in each random run. The runs shared 24 cores, on a host with a load of up to 552 on 32.
The clusters' files were in memory, except for the `power` scripts. **All 17 runs held, and none lost, doubled or contradicted an answer.** There was no failure to trace, and no run was repeated.

### Runs

The eight runs of random faults had 1,558 faults and 1,746,617 decided answers in all.

| Run | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x1, a spare | 807196295 | 224 | 266,041 | Held |
| 2x2, a spare, two routers | 970808623 | 198 | 195,770 | Held |
| 3x1, two spares, etcd | 271283828 | 178 | 195,662 | Held |
| 2x1, a spare, replaced after 1.5 s | 570144456 | 175 | 258,364 | Held |
| 3x1, two spares, replaced after 1.5 s | 835346823 | 178 | 215,448 | Held |
| 2x2, two spares, two routers, replaced after 1.5 s | 796720391 | 210 | 265,013 | Held |
| `old_arbiter`: 2x1, two spares | 117153254 | 231 | 208,350 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 972776595 | 164 | 141,969 | Held |
| Single promises, in six runs | | | | 58 of 58 |
| testing/audit: spares | 203512901 | Not counted | 2,218,491 | 6 of 6 |
| testing/audit: purchases, APIs, upkeep, clocks and routers | 3628626326 | Not counted | 1,806,649 | 6 of 6 |
| The `power` scripts, with the counts of the random power cuts | 888648 | 53 power cuts and 15 full disks | 474,539 | 7 of 7 |

Twice a cluster took over 10 s to be whole after its faults had ended, which is within the limit of 60 s. In 3 of 43 trials with f machines kept down, the shard did not serve, and the checker excused that.
It does so if `status` says that the shard waits for one of those machines, or that a log is full. Runs that hold keep no logs of their nodes, so these five cases were not traced.

### The review of changes 7 and 8

Both changes are sound. The replay of `deduct_hold` in change 7 agrees with docs/reference/wire.md for the form with no amount, which is the only one that it models. None of the 20 planted breaches is aimed at that kind,
so four more were planted in a record of this run. The checker noticed a doubled record, one that nobody sent and one that moved money. **It did not notice a missing one,** because it accepts the reversal that follows in its place.
That record had moved no money. All five such records in that run said `unknown_hold`, so the plants did not try the case that ends an open hold.

Change 8 only skips the deletion of a folder that does not exist, and weakens no check. With these changes the checker also began to save its record before checking it, so that a crash no longer loses the record.

### Verdicts

*Held* means that these runs tried the promise and saw no breach. No promise broke in them. They did not stage the README's known issues, which stay broken promises.

| Promises | Verdict |
| --- | --- |
| P1 to P22 | Held. Of P21 power cuts, failed syncs and full disks were tried. |
| P23 | No breach was reported, but it is **still broken** by the [known stall](../bugs/restart-beside-the-arbiter-while-f-are-down.md) that the last check found. That stall was not staged again. |
| P24 to P35 | Held. P27 held as it is worded, and P32 was tried only by random faults. The verdicts on P24 and P35 say nothing of single members of etcd. |
| P36 | Not checked, since no flood was run. |
| P37 to P78 | Held. Of P78 only the Rust client was tried, and the checker's own gateway was built at 4564f2a8. No archive or backup was in a bucket. |
| P79 | Not checked, since no scenario for datagrams was run. |
| P80 to P93 | Held. Of P87 only missing and foreign certificates were tried. The demo of P93 took 8 s on two busy cores, where the README says about five. |
| P94 | Not checked here. |
| P95 | Held for `dev` and the README's first payments. The guides' other examples were not checked. |

The other 179 scenarios of testing/audit and the regression scripts outside `power` were not run.

### The simulator

Fresh seeds ran on two builds shortly before that commit. None lost an answer or gave a wrong one, and the three stalls have since been fixed.

| Commit | Seeds | Profile | Failures |
| --- | --- | --- | --- |
| 2cc190a5 | 12,000 from 60000000 | As drawn | None |
| 98560f57 | 18,000 from 64000000 | As drawn | [Two stalls](../bugs/full-witnesses-block-a-cold-start.md) |
| 98560f57 | 1,500 from 61000000 | `lasting-faults` | [One stall](../bugs/member-that-only-one-peer-hears.md) |
| 98560f57 | 2,000 from 62000000 | `old-arbiter` | None |
| 98560f57 | 1,000 from 63000000 | `lost-feed` | None |

## At 422b011c

**No run lost, doubled or contradicted an answer. One met a known bug that moves money wrongly,** and the runbook led to three false reports.

### The same 17 runs

All held, with fresh seeds and 200 s of faults in each random run. Those eight had 2,161 faults and 2,501,813 decided answers, and the audit's scenarios had 3,299,296.

| Run | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x1, a spare | 777396435 | 296 | 359,762 | Held, with a slow recovery |
| 2x2, a spare, two routers | 5070743 | 256 | 355,384 | Held |
| 3x1, two spares, etcd | 121577464 | 246 | 288,235 | Held |
| 2x1, a spare, replaced after 1.5 s | 1062811381 | 287 | 330,007 | Held |
| 3x1, two spares, replaced after 1.5 s | 847635459 | 300 | 285,831 | Held, with a slow recovery |
| 2x2, two spares, two routers, replaced after 1.5 s | 746102620 | 316 | 330,055 | Held, with a slow recovery |
| `old_arbiter`: 2x1, two spares | 743610432 | 248 | 278,931 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 948845738 | 212 | 273,608 | Held |
| Single promises, in six runs | | | | 58 of 58 |
| testing/audit: spares | 2802061793 | | 1,605,817 | 6 of 6 |
| testing/audit: purchases, APIs, upkeep, clocks and routers | 845319605 | | 1,693,479 | 6 of 6 |
| The `power` scripts | 565768 | 53 power cuts and 24 full disks | 509,375 | 7 of 7 |

**The three recoveries that took over 10 s.** Those runs had kept no logs, so somebody else ran their seeds again. A seed does not fix the timing, and only one of the three was slow again. All held, with 712 faults and 1,107,087 answers.

- In 847635459, 8 s of the 10.3 were the checker's. It had asked a node to drain, killed it and started it again. It then waited for that new process to exit, and killed it too.
- In 777396435 the counts of faults put the slow recovery right after the run's only `move`, where the checker makes the same mistake. That is inferred, and was not seen.
- 746102620 had no drain before its slow recovery, and **its cause is not known.** The wait of a replica that was evicted as slow would fit: see H below.

### More runs

They shared five cores that were 96 to 100% busy, on a host with a load of 50 to 280 on 32.

| Run | Seed | Result |
| --- | --- | --- |
| testing/audit: the 116 scenarios that had not passed at 9cb18c31 or later | One fresh seed each | 113 passed, with 29.7 million answers in all. The others are I, J and K. |
| Among them `upkeep_backup_loses_its_sources_2x2`, which is F above | 3779277204 | Passed |
| Random power cuts, on ext4, XFS and a file system that keeps only what POSIX promises | 990337, 696286, 301504 | All held: 328 cuts of 886 disks, 71 full disks and 3,477,740 answers. |

- **I.** `apis_keep_connections_for_gateways_2x1`, seed 360814150, **broke P75.** Its clients count field 37 on each connection, so two sales had the retrieval numbers of other purchases' holds, and ended them.
  That is [a known bug](../bugs/iso-retrieval-number-used-again.md), which the scenario was not written to find. With its fix, at 4c47ec0c, the unchanged scenario passed with that seed.
- **J.** In `upkeep_every_node_moves_2x2`, seed 554048550, `move` refused, and rightly. The other replica had just copied a checkpoint, and got the feed of its absence only as the command ended. The scenario left out the
  runbook's `clockwork wait`. It now has it, as does the one that removes a replica set in the same way. It then passed with that seed.
- **K.** `spares_small_evictions_then_destruction_2x1`, seed 2323935786, demanded service and got refusals. A replica was paused and then destroyed, and each of the two witnesses filled its 2 MiB in 0.6 s.
  P33 allows that stop. The scenario is unchanged, and will fail again whenever a replica is away for that long.

### The runbook

Each procedure of docs/operating/runbook.md for backups, the feed, changes, imports and disasters was followed on two shards in which a spare had replaced a node, while payments went on. So were the steps for certificates, memory, witnesses' logs,
a stopped archiver and a new spare. The balances were checked afterward. Signals stood in for systemd. The steps that use a host's own tools, an upgrade between incompatible releases and buckets were not tried.

Three things were wrong, and are fixed. `inspect --commands` [called sound commands invalid](../bugs/inspect-calls-sound-commands-invalid.md). `rebuild-configuration` [named an option that was not enough](../bugs/rebuild-names-too-few-processes.md).
`replica remove` [advised a restore](../bugs/replica-remove-advises-a-restore.md). Five steps also had the operator wait for a node to serve that rightly stands by, and one inspected a folder that may have no replica.

One walk with etcd timed out in its setup, with six clusters on the five cores. etcd logged that it sent its heartbeats late, although its files were in memory. With four clusters the walk passed.
A new spare is listed only once its shard's epoch has lasted for `hung_after`, and `wait` does not wait for that. Two processes that were killed before then stopped a shard, which is beyond f, and as docs/operating/spares.md says.

### The checker

It was changed in three more ways, which nobody else has reviewed.

9. A 0220 that reverses or closes a hold needs an earlier record of that hold, or of its `deduct_hold`. Of two such records that were deleted in turn, the old checker noticed neither, and the new one both. It still notices the other 20 plants.
10. Its ISO 8583 client now loses 15% of its 0100s, so that completions overtake them. A run of 35 s had 45 such records, and an earlier one of 200 s had none. None of them ended an open hold.
11. It no longer waits for a restarted process to drain, and keeps the logs of a run that was slow.

## At 4c47ec0c

An early check of the next fixes, with 100 s of faults in each random run. **No run lost, doubled or contradicted an answer.** Three of 15 runs stalled.

| Run | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x1, a spare | 507290048 | 104 | 97,933 | Held |
| 2x2, a spare, two routers | 264626192 | 10 | 190,135 | **H** |
| 3x1, two spares, etcd | 804273639 | 90 | 130,494 | Held |
| 2x1, a spare, replaced after 1.5 s | 263331004 | 71 | 184,203 | Held |
| 3x1, two spares, replaced after 1.5 s | 204237133 | 76 | 98,738 | **L** |
| 2x2, two spares, two routers, replaced after 1.5 s | 200034597 | 102 | 85,467 | **L** |
| `old_arbiter`: 2x1, two spares | 493686776 | 169 | 213,898 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 760844217 | 99 | 94,952 | Held |
| Single promises, in six runs | | | | 59 of 59 |
| testing/audit: purchases, APIs, upkeep, clocks and routers | | | | 6 of 6 |

- **H.** A replica whose clock ran at half speed was evicted as slow, and came back by itself 72 s after that fault, where the checker allows 60 (P24). Payments went on. It missed three admissions, as its last entries took 66 to 153 ms to fetch
  on cores that were 99% busy, and each miss doubles a slow replica's wait. Staged on those cores at a high priority, it was admitted at its first try after the fault in 9 runs of 9. At a low priority it took two or three tries in 2 runs of 4.
- **L.** f machines were down, and the arbiter and another process had restarted. That is the [known stall](../bugs/restart-beside-the-arbiter-while-f-are-down.md) of P23. Both clusters served once those machines were back.

## At b063c66d and f5931540

The same checker, with fresh seeds, and 100 s of faults in each random run at b063c66d and 70 s at f5931540. **No run lost, doubled or contradicted an answer.** At b063c66d 12 of 17 runs held, and one found a new stall.
At f5931540 all 13 held. The `power` scripts, testing/audit and the drains were not run there.

| Run | b063c66d: seed, faults, answers | Result | f5931540: seed, faults, answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x1, a spare | 339651358, 102, 179,271 | Held | 519147885, 92, 251,019 | Held |
| 2x2, a spare, two routers | 737847602, 237, 145,759 | Held | 772103893, 86, 86,216 | Held |
| 3x1, two spares, etcd | 105327673, 118, 148,961 | Held | 737473664, 79, 107,973 | Held |
| 2x1, a spare, replaced after 1.5 s | 152889044, 72, 80,063 | **M** | 17579810, 94, 103,520 | Held |
| 3x1, two spares, replaced after 1.5 s | 594379993, 190, 226,043 | Held | 715588138, 90, 89,676 | Held |
| 2x2, two spares, two routers, replaced after 1.5 s | 483908577, 25, 51,194 | **L** | 495373880, 122, 159,791 | Held |
| `old_arbiter`: 2x1, two spares | 580396965, 148, 224,996 | Held | 301942459, 80, 114,429 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 375546750, 111, 182,559 | Held | 786087235, 82, 102,187 | Held |
| Single promises | | 59 of 59 | | 46 of 46 |
| testing/audit: spares | 352171398 | 5 of 6, and **N** | | |
| testing/audit: purchases, APIs, upkeep, clocks and routers | 719459714 | 5 of 6, and **N** | | |
| The `power` scripts | 197382, 40 power cuts, 265,141 | 6 of 7, and **O** | | |

- **M.** A replica was down, the arbiter restarted, and the other two processes had only been paused. The shard waited. Staged on both builds, that serves at 422b011c and stalls at b063c66d. It is the cost of a fix for lost data,
  and is now [a known issue](../bugs/pause-beside-the-arbiter-while-a-replica-is-down.md). The same staging showed that L, with a restarted spare, stalls on both.
- **N.** In `spares_outlive_any_two_3x1` and `upkeep_of_every_kind_2x2`, a joiner was not back within 30 s. Both were in the same two minutes, with five clusters on five cores and a load of up to 293 on 32. One took 17 s to copy and load 14 MB.
  As a control, each ran once more with its seed at a high priority, and passed. So this is put down to the host.
- **O.** `failed_sync_of_the_feed_leaves_a_hole.py` missed its stage, as only one replica had stopped when its client's connection ended. To see whether the code had taken that stage away, it ran four times on this build and four on 422b011c. All held.

A last short check at 12b0bbe9 held too: random faults on 2x2 with two routers (seed 179463175, 134 faults, 92,623 answers), and three scenarios with floods and datagrams (seed 904660596, 490,489 answers).

### Verdicts

These are for all runs from 422b011c on. *Held* means that they tried the promise and saw no breach. The README's other known issues were not staged, and stay broken promises.

| Promises | Verdict |
| --- | --- |
| P1 to P22 | Held. Of P21 power cuts, failed syncs and full disks were tried. |
| P23 | **Broken:** L and M. |
| P24 | Held, but for H, where a replica on starved cores took 72 s to come back. It says nothing of single members of etcd. |
| P25 to P30 | Held. P25's own scenario ran only at 422b011c. P27 held as it is worded. For P26 see N. |
| P31 | **Broken:** in L and M the shard did not resume when the arbiter returned. |
| P32 to P74 | Held. Of P35 the exits of etcd's members are excused, and of P36 only floods of requests were tried. No archive or backup was in a bucket. |
| P75 | **Broken** at 422b011c: I. Held since its fix. |
| P76 to P93 | Held. Of P78 only the Rust client was tried, and of P87 only missing and foreign certificates. |
| P94 | Not run here. `.ci/run` ends with that very command. |
| P95 | **Broken** at 422b011c by the runbook's three false reports, which are fixed. Held for `dev` and the README's first payments. The other guides' examples were not checked. |

## At 93277e37

The same 17 runs, once each, with fresh seeds and 200 s of faults in each random run. **No run lost, doubled or contradicted an answer.** Sixteen held, and one met a known stall.
The random runs had 2,167 faults and 2,418,865 decided answers. The host's load reached at least 175 on 32 cores.

| Run | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x1, a spare | 463843121 | 334 | 354,707 | Held |
| 2x2, a spare, two routers | 1067063389 | 240 | 292,674 | Held |
| 3x1, two spares, etcd | 401394178 | 338 | 302,421 | Held |
| 2x1, a spare, replaced after 1.5 s | 867151763 | 311 | 288,331 | Held |
| 3x1, two spares, replaced after 1.5 s | 172752010 | 229 | 297,157 | **L** |
| 2x2, two spares, two routers, replaced after 1.5 s | 904428117 | 220 | 308,032 | Held |
| `old_arbiter`: 2x1, two spares | 379841030 | 280 | 301,315 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 237589327 | 215 | 274,228 | Held |
| Single promises, in six runs | | | | 59 of 59 |
| testing/audit: spares | 969323197 | | 1,618,791 | 6 of 6 |
| testing/audit: purchases, APIs, upkeep, clocks and routers | 1608562567 | | 2,123,964 | 6 of 6 |
| The `power` scripts | 579774 | 57 power cuts and 25 full disks | 417,452 | 7 of 7 |

**L** is again the [known stall](../bugs/restart-beside-the-arbiter-while-f-are-down.md). `r0s0` and `r2s0` were down, and `spare1` restarted together with the arbiter. The shard decided nothing for the 20 s that the checker allows,
and was whole within a second of the two replicas' return. The run was not repeated.

That run showed two more things, which the checker allows. One recovery took 19.6 s, of which 8 s were the checker's wait for a drain. And `clear` once stopped with "shard 0 may have given up some of what this run has done; run this again",
although no loss had been accepted. A lineage keeps only 16 epochs, and the shard had 16 within 7 s at about that time. That cause is inferred, and was not traced.

| Promises | Verdict |
| --- | --- |
| P23 and P31 | **Broken** by L, which is in the README's known issues. |
| P36, P79 and P94 | No verdict: their own scenarios, and the whole test suite, were not run here. |
| The others | No breach was seen, as far as these runs try them. No archive or backup was in a bucket, and the runbook was not followed again. |

The README's other known issues were not staged, and stay broken promises. These runs say nothing of later commits, such as bd1e31d1, which changes how a witness drains.

## At d9d9461a

The same 17 runs, once each, with fresh seeds. **No run lost, doubled or contradicted an answer.** Fourteen held, and three met the known stall. The random runs had 2,057 faults and 2,582,135 decided answers.

| Run | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x1, a spare | 653818210 | 248 | 395,013 | Held |
| 2x2, a spare, two routers | 770847818 | 174 | 213,814 | **L** |
| 3x1, two spares, etcd | 74733006 | 312 | 319,725 | Held |
| 2x1, a spare, replaced after 1.5 s | 311262125 | 281 | 372,193 | Held |
| 3x1, two spares, replaced after 1.5 s | 156668831 | 336 | 355,998 | **L** |
| 2x2, two spares, two routers, replaced after 1.5 s | 301292743 | 172 | 273,660 | **L** |
| `old_arbiter`: 2x1, two spares | 1067775040 | 261 | 339,307 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 969261075 | 273 | 312,425 | Held |
| Single promises, in six runs | | | | 59 of 59 |
| testing/audit: spares | 879517110 | | 1,055,619 | 6 of 6 |
| testing/audit: purchases, APIs, upkeep, clocks and routers | 3599853450 | | 1,199,117 | 6 of 6 |
| The `power` scripts | 799813 | 55 power cuts and 23 full disks | 553,003 | 7 of 7 |

All three are the [known stall](../bugs/restart-beside-the-arbiter-while-f-are-down.md), which **breaks P23 and P31.** In none had a process that vouched, or the arbiter, lost any of its disk, and no pause played a part.

- **770847818.** The members were `r1s0` and the witness `spare0`. The spare and the arbiter were killed. The spare came back, `r0s0` died 0.3 s later, and the arbiter came back 0.1 s after that.
- **301292743.** The members were `spare0`, which had a replica's place, and the witness `spare1`. The standby `r0s1` died just after the arbiter had restarted, and `spare0` restarted 0.1 s after that.
- **156668831.** Both spares were dead. Two of the three replicas restarted together with the arbiter. This is the case of that bug's proof.

In 156668831 `clear` and `backup` each failed once, with "no node is serving", and rightly. In all three `status` said that the nodes [could not reach the arbiter](../bugs/status-calls-an-arbiter-in-doubt-unreachable.md), which was false and is fixed.

### The checker as it was written for e3b3163

It ran here without any of the changes above, and cannot give a verdict. Each difference is a behaviour that a fix changed on purpose.

| Run | Result | Why |
| --- | --- | --- |
| Random faults, 2x1 | Its replay crashed. | It does not know the feed's kind `deduct_hold`. |
| 2x2 with two routers, seed 809837990, and 3x1 with etcd, seed 272958543 | 190 breaches of P10, and a few of P38, P39 and P55. The changed checker finds none in the same two records. | Those that it printed are changes 1 and 2: a partial reversal that came first reduces its debit, and an edge reverses the hold's ID after a final 0220 that found no hold. |
| Cards | It crashed. | Change 5. |
| Security | It stopped after nine checks had held, and one of P85 had not. | Change 6. |
| The other four runs of single promises | 46 of 46 | |

## At d9d9461a and 3b11d33b, by a new tester

The host's load reached 280 on 32 cores, and the runs shared six. Files were in memory, except for the power cuts. **No random run lost, doubled or contradicted an answer. Staged faults forked a shard in three ways, and lost one in a fourth.**

| Run | d9d9461a | 3b11d33b |
| --- | --- | --- |
| Random faults, with 2 to 4 replicas, 1 to 4 shards, 0 to 3 spares, routers and etcd | 23 runs, 2,434 faults, 2,903,359 answers. 20 held, and 3 stalled | 8 runs, 550 faults, 752,000 answers. All held |
| Single promises | 62 of 62 | 63 of 63 |
| Scenarios of testing/audit, one drawn from each of 12 kinds | 12 of 12 | 12 of 12 |
| Power cuts | Seed 718663: 54 cuts, 17 full disks, 387,893 answers. Held | Seed 1031917: 39 cuts, 13 full disks, 600,331 answers. Held |
| Every kind of request on small memories, while replicas restart | 38 of 39. Seed 208 found the checkpoint that does not load | 1 of 1 |

The three stalls had seeds 722345425 (3x1, etcd), 655011905 (3x2) and 103339820 (2x1). By their logs each is the [known stall](../bugs/restart-beside-the-arbiter-while-f-are-down.md) of a restart beside the arbiter while f machines are down.

| Promises | Verdict |
| --- | --- |
| P1 | **Broken** by the three forks with etcd: the two sides each have an order of their own. |
| P2, P3, P6 | **Broken** by those forks, in which one 1,000 was paid twice. The frozen list assumes that the arbiter never goes back, but guarantees.md now promises that it may. Held in all other runs. |
| P4, P5, P7 to P15 | Held. |
| P16 | **Broken** by the forks, and by the checkpoint that does not load. |
| P17 to P22 | Held. Of P21 power cuts, failed syncs and full disks were tried. |
| P23 | **Broken:** the three known stalls, and the known destroyed replica beside a restart, which was staged on both builds. |
| P24 | Held. Exits of etcd's members are excused, but all three must serve again after an old or empty folder. |
| P25 | Held in both full checks. In an earlier run on busy cores, 1 of 16 pauses of 40 ms led to an eviction, with no refusal. That was not traced. |
| P26 | Held. |
| P27 | **Broken** by the checkpoint that does not load. Held otherwise. |
| P28, P30 | Held. |
| P29 | **Broken** with an `archiver`: one dead shard stops the others once their feeds fill. Held without one. |
| P31 | **Broken** by the known stalls: the shard did not resume when the arbiter returned. |
| P32 | Held where two machines fail and nothing else restarts. |
| P33 | Held. |
| P34 | **Broken** by the forks, in which both sides of a partition decided. Held otherwise. |
| P35 | **Broken** by the checkpoint that does not load, which a client's request causes. No replicas disagreed, and none panicked. |
| P36 | Held for floods of payments. feed.md's "all but reads" is **broken** while the unarchived feed is full. |
| P37 to P60 | Held. No archive or backup was in a bucket. |
| P61 | **Broken:** the backup of that shard exits with 0, and does not restore. Held otherwise. |
| P62 to P81 | Held in these runs, which have only plain ISO 8583 flows and clearing files. Other testers **broke** promises about money and upkeep, which [the index of bugs](../bugs/README.md) has. Of P78 the Python client had one script. |
| P82 | **Broken:** `status` exits with 0 while etcd's members have different configurations. Held as it is worded. |
| P83 to P93 | Held. Of P87 only missing and foreign certificates were tried. The demo took 6 s on two busy cores. |
| P94 | Not tried. |
| P95 | Held for `dev` and the README's first payments. The guides' other examples were not tried. |

*Held* means that these runs tried the promise and saw no breach. The README's other known issues were not staged, and stay broken promises.

The three forks, the checkpoint and the refused reads have since been fixed.

**The checker** was that of e3b3163, with changes 1 to 11 made again from this journal. It noticed all 20 planted breaches, of which none is aimed at those changes. Another tester read the changes, and found them all as strict.
The checker now also demands that etcd's members serve again after an old or empty folder, and goes on after a stall, which it still reports.

## At 8f286b3d

A check by a tester who wrote none of the code: the runs of the last section once with fresh seeds, and the review's 128 scripts once, at the same time. **No run lost, doubled or contradicted an answer.**
Of those 36 runs 33 held, one met a known stall, and two found new bugs. The random runs had 492 faults, 21 replacements, 16 restores and 845,560 decided answers. Each had only 60 s of faults, and none stalled.
The host's load reached 292 on 32 cores. The checker is the one of the last section.

| Run | Seed | Faults | Answers | Result |
| --- | --- | --- | --- | --- |
| Random faults: 2x1, a spare | 828305479 | 59 | 142,634 | Held |
| 2x2, a spare, two routers | 883159985 | 62 | 79,273 | Held |
| 3x1, two spares, etcd | 253287974 | 34 | 58,691 | Held |
| 2x1, a spare, replaced after 1.5 s | 768418792 | 46 | 140,550 | Held |
| 3x1, two spares, replaced after 1.5 s | 301590616 | 71 | 123,532 | Held |
| 2x2, two spares, two routers, replaced after 1.5 s | 984021833 | 89 | 71,389 | Held |
| `old_arbiter`: 2x1, two spares | 1021145011 | 85 | 126,655 | Held |
| `old_arbiter`: 2x1, two spares, etcd | 708449615 | 46 | 102,836 | Held |
| Single promises, in seven runs | | | | 62 of 63, and **Q** |
| testing/audit: one scenario drawn from each of 12 kinds | | | 2,195,691 | 12 of 12 |
| Power cuts | 499257 | 51 power cuts and 23 full disks | 355,535 | No answer lost, and **R** |
| Every kind of request, while replicas restart | 1019366 | | | Held |
| The three forks through etcd, and the checkpoint that did not load | | | | 4 of 4 |
| Three regression scripts | | | | 2 of 3, and **S** |
| The review's scripts | | | | 127 of 128, and **S**. None missed its stage |
| Of those, the power cuts | 473206 | 56 power cuts and 24 full disks | 265,045 | Held |
| In addition, the scripts of 19 other finds of three testers | | | | 17 of 19, **T**, and **U** |

- **Q, new.** `restore` and `backup --verify` call the sample backup of format 8 damaged, every time. bc194be2, ac3c989d and 0387cf31 restore it, and formats 1 to 7 still restore.
  By reading, d6ff8f6d put a new mark on holds under the sixth rules, which changed the digest of the state. No release has written format 8. The backups that these runs took themselves restored.
- **R, new.** After a power cut just after `clear` had written its report's header, the same command failed with "is no report of this command". With another report every row was posted once.
  The header is only written into an empty file, and a cut can leave its length without its bytes. The cut's file was not kept. Such a file made by hand gives the same error, at d9d9461a too, and an empty one does not.
- **S** is the [known stall](../bugs/destroyed-replica-and-a-restart.md) of a destroyed replica beside a restart. Both sets have that script.
- **T** is the [known stall](../bugs/one-shard-stops-all-through-the-archiver.md) of all shards through the archiver.
- **U, the harness.** A script that kills replicas under `clear` met the tester's own limit of 150 s after four of its five rounds, which had held. **It was run again** with 280 s, and held in 170 s.

The relay in `clock_beside_an_etcd_member_counts_twice.py` hangs up on the new `GET /metrics`, so its pass might have meant nothing. A copy whose relay passes that request on was run once, and held too.

### Verdicts

*Held* means that these runs tried the promise and saw no breach. The README's other known issues were not staged, and stay broken promises. Neither were the finds of the testers who attacked the fixes.

| Promises | Verdict |
| --- | --- |
| P1 to P22 | Held. Of P21 power cuts, failed syncs and full disks were tried. The known losses of Rules 20 and 21 still break P1 to P3, P6 and P16. |
| P23 | **Broken:** S. |
| P24 to P28 | Held. The known stalls after a power cut still break P27. |
| P29 | **Broken** with an `archiver`: T. Held without one. |
| P30 to P64 | Held. No run met the known stalls beside the arbiter, which still break P31. Buckets were tried only by the review's scripts. |
| P65 | **Broken** for the sample of format 8: Q. Held for formats 1 to 7. |
| P66 | Held. The known issues about clearing files still break it. |
| P67 | **Broken:** R, where the same command never succeeds. Held otherwise. |
| P68 to P93 | Held. The known issues about ISO 8583 still break P74 to P76. Others found P77 **broken** at this commit, as a `94` could end a hold. These runs did not notice that. The demo took 6 s on two cores. |
| P94 | Not run. By reading, Q fails the test `backups_that_earlier_releases_took_still_restore`. |
| P95 | Held for `dev` and the README's first payments. The guides' other examples were not tried. |

These runs say nothing of later commits, such as the fixes of Q and R. Nor did they meet the double posting that a test of `test_clearing.py` showed at the same time, which breaks P75 or P66 at this commit (fixed in d1fcc180).

## At de6a50ef

The same 36 runs, once each, with fresh seeds, by another tester. **35 held, and no run lost, doubled or contradicted an answer.** The other is the [known stall](../bugs/destroyed-replica-and-a-restart.md) of a destroyed replica beside a restart.

| Runs | Result |
| --- | --- |
| Eight runs of random faults | Held, with 627 faults and 836,326 answers |
| Twelve scenarios of testing/audit | Held, with 2,303,997 answers |
| Single promises | 63 of 63 |
| Power cuts | Held, with 37 cuts and 518,952 answers |
| Eight other scripts | 7 of 8 |

The verdicts are those of the last section, except that Q and R did not show. The review's scripts were not run again. The same tester found [one more double debit](../bugs/completion-overtakes-its-advice-in-the-archive.md) by reading and staged it,
and its fix is the only change to the programs since.
