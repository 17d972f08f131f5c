# The model check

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

## Results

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

It found three flaws in code that the simulator had passed; [bugs.md](bugs.md) has them. Rule 9 gained "a log that
contains the last cut is committed up to it", and Rule 10 the two conditions on fetching. Their price: a node that
restarts while the arbiter is down no longer catches up until the arbiter is back.

My first assumption was too kind: it kept one good disk always. Two mistakes then went unnoticed, because believing a
rebuilt or an old disk does no harm while a good one has a longer log. Loosening it until they were caught is what
exposed the worst of the three. A mistake that the model cannot catch is a sign that the model is too weak.
