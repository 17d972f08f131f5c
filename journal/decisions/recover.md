# The operator's recovery, under the model

`recover accept-loss` and `recover rebuild-record` used to decide in the command line, where neither the model nor the simulator could reach, and one of them
slept for safety. Both decisions are now pure functions in `protocol/src/recover.rs`, and the model runs them at every moment of a search.
That turned up four ways to lose answers or to stop a healthy node, which are fixed and kept as planted bugs.

## The problem

These are the two steps that can fork a shard, and `accept-loss` [once did](../bugs/early-bugs.md#accept-loss-forked-a-shard-that-was-serving). `rebuild-record` asked the
nodes, slept for two timeouts of a call to the arbiter, and asked again, in case a reply with a newer record was still on its way. A node that is paused for
longer defeats any such sleep.

## Options for the late reply

| Option | Result |
| --- | --- |
| Sleep longer | The model has no clocks, and breaks it in 7 steps. |
| Wait until each node has itself been told that the arbiter has no record | Reasoned about only. It is safe, but a member of an open epoch never asks, so it would need another order and a wait. |
| **A node that testifies discards the reply that it awaits** | Chosen. A lost reply is always safe (Rule 7), and one round of questions is enough. |

## What the model checks

With `recover=accept-loss` the operator may run the command once, at any moment, while any nodes that are not members fail to answer. Every promise must then
hold for all entries but those after the announced slot, and for those too if a member with a good disk answered. With `recover=rebuild-record` the arbiter may
lose its record once, and the nodes are asked one by one while they go on working, restarting and losing disks.

Every promise held in these searches, on four threads of a busy machine. Three of the earlier searches were repeated, and found exactly as many states as before.

| Command | Grid | Entries | Epochs | Restarts | Bad disks | States | Seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `accept-loss` | 2x1 | 2 | 3 | 2 | 1 | 4,117,117 | 20 |
| `accept-loss` | 3x1 | 1 | 2 | 3 | 1 | 4,084,334 | 30 |
| `accept-loss` | 2x2 | 1 | 2 | 2 | 0 | 941,773 | 4 |
| `rebuild-record` | 2x1 | 1 | 3 | 2 | 1 | 2,578,985 | 11 |
| `rebuild-record` | 2x1 | 2 | 3 | 1 | 1 | 2,724,701 | 14 |
| `rebuild-record` | 3x1 | 1 | 2 | 1 | 1 | 2,224,968 | 11 |

The simulator's `accept-loss` story now goes through the real decision too. It used to give its consent unasked, at times while the nodes still named another
shard as the one that waits, which the command refuses. It now waits as an operator must, and 1,000 fresh seeds of it pass.

Seven planted bugs must each be caught. Four of them are what the code did before: a late reply is heeded, a damaged folder's record is believed, the shard goes
on from a shorter log than was announced, and a joiner takes fetched entries that the loss gave up. [bugs.md](../bugs/early-bugs.md) has each.

## What it assumes, and leaves out

- A member that does not answer `accept-loss` is off. Our first wording missed a process that a record names but that has yet to learn so, and the search showed the fork.
- The old arbiter is off, and swaps that were sent to it never reach the new one. No disk is rolled back in a run in which the record is lost, and no node is excused.
- An entry that was never answered, and that only a forgotten cut had committed in a process that has since died, may be dropped.
- Positions that were given up may be used again in the model, whose clocks stand still. In a real cluster, time keeps them apart.
- The two commands are not searched together.

## One record for each shard

`accept_loss` takes one shard and its replicas. `rebuild_record` takes the nodes that share a record and knows nothing of the grid, so it serves a record for each
shard as it stands.

## Other sleeps

We read every other `sleep` in the product's crates. Each paces a retry or a poll whose condition is checked afterward, so a longer or shorter one changes no result.

## Prior work

Discarding the awaited reply is the fence of Paxos's first phase: whoever says what it has seen also promises to accept nothing older.
