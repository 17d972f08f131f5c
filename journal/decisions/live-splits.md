> A recruit no longer slows its parent at all. See [gentle-splits.md](gentle-splits.md), which also has later figures.

# Splitting a shard while it serves

**Question.** How does a shard give half of its accounts to new machines without stopping, whatever fails meanwhile?

**Answer.** By one change of its epoch. Spares copy it as joiners, and one swap stores the next configurations of both halves. The spares have the child's folder from their start, so the
child serves 8 to 10 ms after the parent seals. On our busy test machine the copy before that delays requests more than the seal does, and we did not show a p99 of 10 ms during a split.

**Date.** 2027-01-08. **Status.** It stands, as Rules 23 and 24 of [the protocol](../../docs/internals/protocol.md#splits). [The ledger's side](splitting-a-ledger.md) has an entry of its own.

## The problem

Going from two shards to four took a backup and a restore, which stopped all payments for 72 s with a million accounts. A live split has two logs that must agree on one point, in a design where no shard
ever waits for another. It must survive f failures at any step, and must not depend on the command that began it.

## The options

We built only the chosen design. The others were set aside by reasoning, and have no numbers.

| How the halves agree | Why not, or why |
| --- | --- |
| Restore into more shards | It stops everything. |
| Move buckets between two running shards | It could also merge and balance. But each move is a transaction over two logs, and a command's result depends on budgets of its whole shard, so the receiver cannot replay a part of the log. |
| One swap in each shard's chain | A failure between the two needs somebody to finish or undo the first, and to know which. |
| **One swap in the parent's chain** | The child's first configuration is a field of the parent's. Anybody who reads it can finish the job. |

| How the child's chain begins | Why not, or why |
| --- | --- |
| A node begins it after the swap | This was our first plan. All who begin a chain must name the same voters, and a node that may begin one could also revive a shard that the voters have forgotten. |
| **The command begins it with a reservation** | Nodes still only read and swap. A reservation can only stand for the first configuration, so the child may serve before it is swapped. |

| Whose folder a recruit has | Why not, or why |
| --- | --- |
| The parent's, relabelled after the swap | This was our first plan too. It rewrites two files and renames a directory while requests wait, each step with a power cut to consider. The driver would have to rename a member with jobs and calls in flight. |
| **The child's, from its start** | The child's history is simply the parent's, continued. The recruit speaks as a joiner of the parent until it sees the split. Neither the store nor the driver has a new step. |

That last choice has a price. The parent may never name a folder of the child's, so an accepted loss cannot go on from a recruit's copy. In return the parent needs no lease while it splits.

## The model

`testing/sim/src/bin/model/splits.rs` runs the shipped `plan`, `trim` and `recover` for two replicas and two recruits. Any of them may restart with a sound, old or empty disk, and a swap may land late or never. It demands that each half of the accounts has one
history, that every sound member has all of its shard's answers, and that no log goes back behind the cut. In the rows marked so, it also demands that the split ends from every state with no operator. It has no witnesses, and begins once the recruits are listed.

    cargo xtask model --only "Rules 23"

| Entries | Epochs | Restarts | The operator may | Ends by itself | States, all safe |
| --- | --- | --- | --- | --- | --- |
| 2 | 2 | 1 | cancel | | 3,785,780 |
| 1 | 2 | 2 | cancel | checked | 2,911,035 |
| 1 | 3 | 1 | cancel | checked | 7,760,845 |
| 1 | 3 | 0, with `min_copies` 1 | cancel | checked | 1,137,919 |
| 1 | 3 | 1 | accept a loss | | 3,932,109 |
| 1 | 3 | 1, with a sound disk | rebuild the configurations | | 3,488,746 |

Two larger searches had not ended after some minutes, and we stopped them: two entries with two restarts, and `min_copies` 1 with a restart. Three mutants fail. Deciding before the recruits have the cut loses an answer in 6 steps. An accepted loss from an old
disk goes back behind the cut in 11. Rebuilding the parent from its own nodes alone forgets a split that only the recruits have heard of, and they may be serving. That case was not in the design, and gave Rule 24 its second half.

## What testing found

The scripts `rule-23-*` strike at each step, and `cargo xtask sim --profile splits` splits shards and their halves during storms. Neither found a lost answer, and 758 seeds pass with the fixes below. They and real runs found these:

- **A lone first shard ignored its children's clocks.** Pacers were only among the first shards. After a cold start the parent was 2 ms from its child, which broke Rule 14. Children now come last among the candidates.
- **A recruit dropped the voters' clocks** that came with the news of its split. One seed closed a slot on an older reading, just after every clock had been set back by an hour. The seed no longer reached that state when we fixed it, so this cause is reasoned from its trace.
- **Every routine seal woke all standbys.** The first member to seal planned alone, found too few copies, and called them. They then fetched beside the recruits while requests waited.
- **A slow recruit throttled the parent** within seconds, as any joiner may. But nothing is at risk during a split, so it now waits 10 s first.
- **A dead recruit held the split up for a minute.** It is no copy, so it is now replaced after 5 s.

## Measurements

Everything, the load too, ran on 12 cores of a shared and very busy virtual machine, with the folders in memory. The builds are `7278158a` with the early replacement of recruits, without and with the change to the standbys. Every answer was checked.
[The raw lines](../data/live-splits) have the steal. The stall runs from the seal until all four replicas serve.

    clockwork bench --scenario split --shards 1 --spares 5 --accounts 1M --gateways 200 --rate 500k --seconds 10 --dir /dev/shm --keep-logs \
        --set log_bytes=512MiB --set witness_bytes=64MiB --set id_memory=1GiB --set account_memory=1GiB

| Three runs each, alternating, in ms | Stall | p99 before | p99 meanwhile | Longest meanwhile |
| --- | --- | --- | --- | --- |
| The seal calls the standbys | 16, 12, 12 | 12, 13, 6 | 31, 25, 22 | 66, 55, 41 |
| It calls none | 16, 11, 10 | 9, 8, 6 | 22, 22, 21 | 41, 45, 40 |

The gain is within this machine's noise. We kept the change because a pool may have dozens of standbys. Nothing was refused in these runs.

At 1.5 million a second on the one shard (`--spares 3 --gateways 100`, with 2 GiB for the log and for IDs), the stalls were 10, 8 and 8 ms. But the longest waits were 216, 233 and 92 ms, and 127,959, 529 and no requests were refused. In the last run we watched
the throttle, which stayed at 0, and no request spent over 31 ms inside the cluster. We take the rest to be the recruits touching their memory and replaying the log on the same cores as the parent and the load. Separate machines have yet to confirm that.

We first ran with the default sizes, and took two splits that were given up for a bug. Reserving gigabytes of log in a memory file system is one call of over 5 s, which looks like a hung disk, and the benchmark's `replace_after` is short.

## What is left

- A recruit needs memory and disk for the whole parent.
- Only spares can be recruited, as only they have one number in every shard. So 64 spares make at most 31 children of two replicas.
- A split gives its spares back if the parent needs one as a replacement, but not if another shard does.
- The child's standbys begin only once it is born, so a failure in its first moments takes longer to ride out.
- Shards cannot merge without a restore.
