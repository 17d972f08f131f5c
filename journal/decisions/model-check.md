# The model check

Since 2027-01-08 the models of Rule 21 are gone, and the model of changes checks [leases](leases.md#the-model) instead.

**Problem.** An answer could be lost by one rare order of a seal, a restart, a stale report and a swap. The simulator
samples such orders; a search tries them all, for small numbers. The design's first model described a protocol that we
did not quite build: since then cuts name entries, joiners fetch uncommitted ones, and records forget.

## What is real and what is not

| Option | Result |
| --- | --- |
| Search over whole `Node`s | Reasoned about only: their states hold clocks, counters and buffers, so no two would ever be equal. |
| A wholly abstract model | Reasoned about only: it checks what we meant, and drifts from what we wrote. |
| **The real decisions in an abstract world** | Chosen. `plan`, `trim` (taken out of `ShardCopy` for this) and the arbiter's `decide` are the shipped functions. |

`plan` is given every view that a node could have: each node unheard, or last heard saying anything that it ever said in
the epoch, fit or unfit. A proposal may reach the arbiter after its proposer has died. The clocks stand at zero, so that
each epoch uses again the slots that the last one cut off.

Written a second time in the model, and so able to drift: what a node reports, whom it fetches from, which checkpoint it
takes, and how it takes up a record. There the model allows more than the code does: any sibling is a source, and an
entry counts as answered the moment that its last copy confirms it. An entry or a seal is synced at once; a record, a trim
or a commit mark reaches the disk only with the next write.

Not modelled: lanes and frames (Rules 1 and 2 are assumed, so order is checked only across epochs), balances, time,
torn writes, `accept-loss`, and an arbiter that forgets. Progress is checked only weakly: nodes that have lost no disk
must always be able to plan another epoch.

**The assumption.** A shard may lose all its disks, if each is empty, damaged or short of the last cut: it must then
refuse to go on. But if one is rolled back to a point *within* the epoch, some member must keep a good one. A test lifts
this, and shows the loss.

## Results for the first design

`cargo xtask model`, on 16 threads of a machine whose load was about 100 on 32 cores. Every promise holds, over
52 million states in 222 s. States are told apart by a 64-bit hash.

| Grid | Entries | Epochs | Restarts | Bad disks | Cuts kept | States | Seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2x1 | 2 | 3 | 2 | 2 | 32 | 3,540,814 | 15 |
| 2x1 | 2 | 3 | 3 | 2 | 1 | 19,536,635 | 83 |
| 2x1 | 3 | 3 | 1 | 1 | 32 | 1,186,611 | 5 |
| 2x1 | 1 | 4 | 2 | 2 | 2 | 2,488,303 | 8 |
| 3x1 | 2 | 3 | 0 | 0 | 32 | 964,511 | 4 |
| 3x1 | 2 | 2 | 1 | 1 | 32 | 1,521,907 | 7 |
| 3x1 | 1 | 3 | 1 | 1 | 32 | 2,474,125 | 16 |
| 3x1 | 1 | 2 | 3 | 2 | 32 | 10,275,184 | 57 |
| 2x2 | 2 | 3 | 0 | 0 | 32 | 5,659,756 | 16 |
| 2x2 | 1 | 2 | 2 | 1 | 32 | 4,476,769 | 10 |

The bounds are tight. The larger grids get either two entries or many faults, never both: 3x1 with two entries, three
epochs and a bad disk did not finish in 75 s on four threads, nor did 2x2 with two entries and a bad disk. The 2x1 searches
see a failover, a rejoin, a cold start, a rebuild, a trim and a forgotten cut, and the tests demand each.

The tests run five small searches, and 16 mistakes that must each be caught: the six planted bugs of Rules 3 and 6 to
10, nine of the model's own, and the lifted assumption.

## What it changed

It found three flaws in code that the simulator had passed; [bugs.md](../bugs/early-bugs.md) has them. Rule 9 gained "a log that
contains the last cut is committed up to it", and Rule 10 the two conditions on fetching. Their price: a node that
restarts while the arbiter is down no longer catches up until the arbiter is back.

My first assumption was too kind: it kept one good disk always. Two mistakes then went unnoticed, because believing a
rebuilt or an old disk does no harm while a good one has a longer log. Loosening it until they were caught is what
exposed the worst of the three. A mistake that the model cannot catch is a sign that the model is too weak.

## The second design

The model now has one shard, since shards share nothing that a change of epoch touches. It gained Rules 2 and 15, and two small models stand beside it.

| Rule | What is checked | What is real | Mistakes that must be caught |
| --- | --- | --- | --- |
| 2 | An epoch uses again the slots past the cut, and a proposal names no time. Some search must see a slot answered that an earlier epoch had used. | `plan` | Using the cut's own slot again. It replaces "start after the lowest cut", which needed two shards. |
| 15 | A reader that has passed a slot has every entry that is ever decided up to it. | `plan`, `trim` | Trusting a closed slot; trusting an entry that is only durable. |
| 13 | Each attempt is taken at most once, and a reported refusal never lands. Any datagram ever sent may arrive at any time, and either end may restart. | Which datagram opens a session, and which belongs to one | Taking any session; reusing a session's ID; refusing after a lost attempt, or after an unknown one. |
| 14 | Two requests on two shards of two sequencers: in order within a shard always, and across shards within the bound. | The schedule and the order of positions | Placing before arrival; releasing at the slot's end; answering before all have closed. |

`cargo xtask model --threads 6`, on a busy machine of 32 cores. Every promise holds, over 66 million states in 288 s.

| Replicas | Entries | Epochs | Restarts | Bad disks | Cuts kept | With | States | Seconds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 2 | 3 | 2 | 2 | 32 |  | 3,540,814 | 11 |
| 2 | 2 | 3 | 3 | 2 | 1 |  | 19,536,635 | 87 |
| 2 | 3 | 3 | 1 | 1 | 32 |  | 1,186,611 | 5 |
| 2 | 1 | 4 | 2 | 2 | 2 |  | 2,488,303 | 10 |
| 3 | 2 | 3 | 0 | 0 | 32 |  | 959,798 | 5 |
| 3 | 2 | 2 | 1 | 1 | 32 |  | 1,517,635 | 8 |
| 3 | 1 | 3 | 1 | 1 | 32 |  | 2,474,125 | 12 |
| 3 | 1 | 2 | 3 | 2 | 32 |  | 10,275,184 | 49 |
| 2 | 2 | 3 | 2 | 1 | 32 | a reader | 5,854,189 | 22 |
| 3 | 2 | 2 | 1 | 0 | 32 | a reader | 918,082 | 3 |
| 2 | 2 | 3 | 2 | 1 | 32 | `accept-loss` | 4,119,649 | 16 |
| 3 | 1 | 2 | 3 | 1 | 32 | `accept-loss` | 4,084,334 | 23 |
| 2 | 1 | 3 | 2 | 1 | 32 | `rebuild-configuration` | 2,578,985 | 11 |
| 2 | 2 | 3 | 1 | 1 | 32 | `rebuild-configuration` | 2,724,701 | 13 |
| 3 | 1 | 2 | 1 | 1 | 32 | `rebuild-configuration` | 2,224,968 | 9 |

| Model | Bounds (times in ticks) | States |
| --- | --- | --- |
| Rule 13 | redials 1, sessions 2, attempts 2, restarts 1 | 10,112 |
| Rule 13 | redials 1, sessions 3, attempts 3, restarts 2 | 501,412 |
| Rule 13 | redials 2, sessions 3, attempts 2, restarts 1 | 269,184 |
| Rule 14 | slot 2, bound 1, skew 1 | 23,658 |
| Rule 14 | slot 2, bound 3, skew 3 | 158,360 |
| Rule 14 | slot 2, bound 1, skew 4 | 564,332 |

Six of the first eight counts equal the first design's, which is some evidence that the port lost nothing. The two searches of three replicas with two entries have
under 0.5% fewer states, and we have not traced why. The last search of Rule 14 lets the clocks exceed the bound, and must see one request overtake another across shards.

Not checked: the whole of `Session` and `Forwarder`, whose buffers and clocks make no two states equal, so only the simulator runs them; and clocks that run backward.
Rule 14 compares a reading at one answer with a *later* reading on another shard, so clocks that are all set back together can misorder two shards while they agree
with each other. [guarantees.md](../../docs/concepts/guarantees.md#the-promise-that-needs-clocks) says so.

## Changes of the cluster file, and walks

The first model of Rule 21 had one cluster file and its own plans, and five bugs lay just outside it. `changes.rs` gives each process its own version of the file, and runs the real `plan`, `Inquiry::judge` and lease.
It has added and removed spares and replicas, the `min_copies` that follows them, replacement, `recover give-up` and `accept-loss`, and machines that go back with their files.

To reach that far its steps are coarse. Any nodes may gather, and then read the arbiter, seal, fetch and plan in one step, so no word is stale. All members log an entry at once, a witness holds the whole log, and the fence of Rule 20 is taken to
outlast a lease. It has no moves, no etcd and no test cluster. The other models have the fine steps.

**What is exhaustive.** `cargo xtask model` begins each line with "every run of" or "3000 walks of". Only the first kind proves anything, and only within its bounds.

| Model | Every run | Only walks |
| --- | --- | --- |
| Seal, cut, join and cold start; Rules 13 and 14; Rule 21 with one file | All of their bounds | |
| Witnesses | Up to 4 epochs, with a failure or with replacement | Both together: 10 epochs, 6 entries, up to 2 failures. Entries that an interim epoch holds back. |
| Changes | A change of the file with one change of epoch and one start of the arbiter, also with a give-up. Replacement, or an accepted loss, with one file and up to 4 epochs. | 14 sequences of files, each with 8 kinds of fault, and accepted losses: 30 epochs, 8 starts of the arbiter, 12 restarts |

A walk goes through phases, in each of which a few faults strike and some processes go on among themselves. A run that breaks a promise is shortened before it is printed. Each has a fixed seed, and `--walks`, `--from` and `--only` choose others.
Walks find a planted bug after anything from ten to tens of thousands of runs, so 3,000 for each bound can miss a real one.

**What it found.** Nine bugs that are fixed: [an interim epoch that passed for open](../bugs/interim-epoch-passes-for-open.md), [a removed replica](../bugs/removed-replica-answers-unseen.md), [an added spare](../bugs/added-spare-ends-a-doubt.md),
[half a process](../bugs/half-a-process-vouches.md), [a file that goes back](../bugs/cluster-file-goes-back-with-the-arbiter.md), [also beside the arbiter](../bugs/replica-beside-the-arbiter-forgets-a-change.md),
[frozen members](../bugs/frozen-members-catch-up-an-old-arbiter.md), and two in the lease, with [a restarted node](../bugs/restarted-node-renews-a-lease.md) and [a former replica](../bugs/former-replica-is-no-rival.md).
A tenth, with [32 short epochs](../bugs/answer-trimmed-after-32-short-epochs.md), was fixed afterward. [Members that run on](../bugs/running-members-catch-up-an-old-arbiter.md) are still open.

**What the suite leaves out,** because it breaks a promise:

- That one, and the other known issues in which processes that were given up run on. Tests demand that the model finds each.
- [A witness that a replica never heard](../bugs/replaced-node-returns-unseen-and-two-disks-go-back.md), where the file hides what shares the arbiter's machine. If the arbiter forgets twice, that bug has a second form: the replica is
  left in an abandoned epoch, and the spare answers as the witness of the node that it replaced there. So those walks have one start of the arbiter.
- In walks, a member may be without a place. An unhealthy holder can make up the copies beside its own recruit, which costs no copy.

**Planted bugs.** The tests demand that 17 mistakes are caught in the model of changes, and four by walks through replacement. Two were not caught in 100,000 walks: `OverlookFormerSpare` with a removed spare, and `HalfAProcessVouches`,
which an earlier version of the walks had found once.

**The last run,** in parts, on four cores of a machine whose load was 40 to 250, with the dev profile. **It is not the whole suite.** No part that ended broke a promise. On several threads, a search that lasts an hour is cut off, and fails the suite.

| Checks | Commit | Result |
| --- | --- | --- |
| Changes, every run | 7acbbdcf | All 8 ended: 1.8 million states in about 200 s. |
| All 124 walked bounds, 3,000 walks each | 7acbbdcf | None broke a promise, in about 5 minutes. At 8271509a four of them had broken a promise, which led to the last fix and to what the suite leaves out. |
| Witnesses, every run | 8271509a | The first 10 of 15 ended, in 21 minutes. The rest were not reached. |
| Rule 21 with one file, every run | 8271509a | The first 2 of 4 ended: 5.5 million states in 16 minutes. The third was stopped after about 7 minutes, and the fourth was not reached. |
| Witnesses, every run | 0f8ffde4 | The last 5 of 15 ended: 12.6 million states, each search in under 8 minutes on one thread. |
| Rule 21 with one file, every run | 0f8ffde4 | The last 2 of 4 **did not end**: each ran out of the 3 GB of memory that it was given. |
| Seal, cut, join and cold start | 0f8ffde4 | All 15 ended: 103 million states in 24 minutes. |
| Rules 13 and 14 | 0f8ffde4 | All 6 ended: 1.5 million states in 8 s. |

## Making every search end

Two searches of Rule 21 had run out of memory. Three changes leave the states and the bounds as they were.

- States share one copy of each history, and what follows from a set of words is worked out once. A proposer has heard one word of each node at most, so several words of one node are taken one at a time.
- The suite searches depth first, which keeps only a hash of each state. If a promise breaks, it searches again breadth first, for the shortest run. The tests still search breadth first.
- In the model of witnesses and in that of the seal, `plan` is called once for each choice of words, whichever state has them.

| Rule 21 with one file, on one thread with the dev profile | States | Seconds |
| --- | --- | --- |
| 2 replicas, 1 spare, 2 changes, 1 restart | 3,178,112 | 11 |
| 2 replicas, 2 spares, 1 change, 1 restart | 2,322,068 | 11 |
| 2 replicas, 1 spare and another shard's node, 2 changes | 7,205,234 | 33 |
| 3 replicas, 2 spares, 1 change | 6,666,754 | 34 |

Every promise holds, and they took 160 MB. The first two had 5.5 million states before too, and took 16 minutes on a busy machine.

No model of Rule 21 lets an arbiter go back to before the first epoch. [That bug](../bugs/arbiter-goes-back-to-a-new-cluster.md) was found with scripts.

**The whole suite** then ran in one go, on two threads with the dev profile, with these changes on top of aabf8505. Later changes to the protocol and to the model of witnesses were not part of it. All 48 searches ended, over 151 million states, and none of them or of the 124 walked bounds
broke a promise. It took 23 minutes and 3 GB. Four searches of the seal and of witnesses were also run with the earlier model, and had the same numbers of states.

## Leaps of the wall clocks

`leaps.rs` drives the shipped `SteadyTime`, `Denial` and `VoterClock` for two replicas and three voters. All wall clocks step together, ahead by 9 s or eight days or back by a day, and processes restart or are suspended between any two readings.
Every run of four such events takes 18,340,585 states, and keeps the promises. CI tries three. The model has no standby, no single wrong clock and no late reading, which are left to the simulator.

It found three faults in our first versions. [Two let small steps through](../bugs/small-steps-of-every-clock-get-past-the-denial.md). In the third, two voters were suspended, and the log then passed their counts.
They were taken to deny nothing, and so outvoted the one that had seen a later leap. They now count toward the half, and only their times are passed over.
