# Ordering a split

**Question.** How does an operator's command give a split's child a number, a chain at the voters and its spares, if it may be killed at any moment and f processes may be down?

**Answer.** The cluster's record reserves the number, chooses the first record of the child's chain, and keeps the order until a command has seen the split end. A child lives on spares, and a cluster
can still have only 64 of those. Splits on real processes gave no wrong answer. The targets for latency during a doubling were **not met** on the busy machines that we had.

2027-01-08. This decision stands. [docs/operating/splitting.md](../../docs/operating/splitting.md) is the manual.

## The problem

Every tool took the shards from the cluster file, and processes are numbered by that figure. Going from two shards to four was a restore, which stopped all payments.
The shards can now split by themselves, but somebody must choose the child's number and its machines, and every tool must find the result.

## Where the child's chain begins

| Option | Result |
| --- | --- |
| The command begins it by Rule V6 | That needs *every* voter, so one dead voter forbids a split. |
| The child's replicas begin it after the parent's swap | The same, but half of the accounts would then wait for that voter. Nodes could also begin chains, which V6 forbids for good reason. |
| The cluster's chain chooses the first record (Rule V7) | Chosen. A quorum is enough. |

V6 asks every voter only to be sure that a chain has one beginning. A record that another chain has chosen is just as unique. So the cluster's record holds the value, f and the voters, and whoever
reads it may show that record to the voters, as any proposer shows a chosen one (V4). It lists lives that were named before it existed, so the quorum rule treats a voter that has restarted
since as it does for any record. This argument has not been model-checked. The scenario `split_without_a_voter_or_its_command` runs it.

If a command dies between the two steps, the next one finishes them. Should more than f voters lose their disks in between, the reserved chain has no quorum, and `recover rebuild-configuration` gives it a new one.

## Running the command twice

A shard ends its split without the command. A second run cannot tell "the last one was killed" from "split this shard again" by looking at the shards.

- A file on the operator's machine would be missing on the next operator's.
- An option with the expected number of shards is exact, but the plain command would stay dangerous.
- We keep a mark in the cluster's record, which a command clears once it has seen both halves serve. An interrupted `--all` thus leaves out the children that it has made.

A command that is killed between clearing the mark and exiting has succeeded without saying so, and the next run splits again.

## Why growth ends at 64 spares

A shard names each process in seven bits, and all 128 numbers have a meaning in release 0.2: 64 for the nodes of its pool, and 64 for the spares. A recruit needs a number in the parent as well as in the child.

| Option | Result |
| --- | --- |
| Give children other spares, under the numbers of the home nodes that they lack | The first shards still know only 64 between them. Eight of them, with two replicas, could split four times each, and 33 not even once. A name would also depend on the grid, and folders are labelled by name. |
| Use the numbers of unused replica sets | A pool of two replicas could grow fourfold, and one of eight not at all. `replica add` would compete for the same numbers. |
| Let each configuration map its numbers to processes | This has no limit. But a datagram, a certificate and a folder's label are all checked before any configuration is known, so each would need a new format. |
| Keep the limit, and refuse clearly | Chosen. Splits can add 32 shards of two replicas. |

None of the first three was built. The third is the way on.

With more than eight first shards, spares go round the pools whether or not a pool is full. Doubling nine shards therefore takes 31 spares, not 18. The first refusal advised adding too few, and now counts for each pool.

## Room

Judging memory by the budgets alone would refuse every split under `dev`, whose first shards' budgets already fill the machine. So there are two tests. The budgets of all replicas on one *machine* must fit its memory, and on loopback
each process is its own machine. What the copies take at once must fit the free memory and disk of the *host*.

## What the tests found

- `recover rebuild-configuration` gave a parent a configuration from before its split. The test had excused the spares, and the child's replicas were just starting. The command now waits for a replica that is reading its disk.
  If all of a child's replicas are down and excused, and the parent's folders are old, nobody can know of the split. Those replicas must then never start again, as the option says.
- A recruit that died was replaced only after `replace_after_millis`, a minute by default, although other spares were free. A silent recruit is now replaced sooner.
- We expected a split under the clearing mix to refuse nothing. That mix has conflicting IDs on purpose, so the strict scenario uses the plain one.

## A doubling under load

    clockwork bench --scenario split --shards 1 --accounts 2M --gateways 1000 --rate 1M --seconds 6 --dir /dev/shm --history-share 0.2 \
      --set id_memory=512MiB --set retry_window_millis=8000 --set log_bytes=400MiB --set witness_bytes=400MiB --set reserve_disk=false --set feed_bytes=128MiB

These ran on 12 cores of a shared machine, whose load average was 74 to 112 from other builds. The runs at 200k had 100 gateways. [The raw lines](../data/ordering-a-split.txt) name the commits.
Every check was clean, and no request was left unknown.

| Requests a second | The split took, s | p99 before, ms | p99 meanwhile, ms | Longest meanwhile, ms | Refused |
| --- | --- | --- | --- | --- | --- |
| 200k | 1.8, 1.8, 1.5 | 14, 12, 4 | 27, 20, 14 | 51, 42, 49 | 0 |
| 200k, copying at 24 MiB/s | 3.8, 3.8, 4.0 | 8, 6, 11 | 17, 9, 18 | 50, 27, 45 | 0 |
| 1M | 3.1, 4.1, 5.6 | 32, 53, 40 | 98, 146, 526 | 148, 292, 697 | 0 |
| 1.5M, earlier commit | 3.0, 4.4, 11.2 | 21, 26, 95 | 32, 102, missed | 63, 151, 1,043 | 0, 0, 2.6M |
| 1.5M | 9.4, 9.5, 7.0 | 76, 108, 61 | missed | 864, 1,008, 957 | 1.9M, 1.3M, 1.5M |

One run at 3 million a second (`--accounts 10M --rate 3M --seconds 24`) was on another host of 32 cores, with 291 s of steal, which carried only 3.5 million without any split. The doubling took 46.7 s, refused
26.3 million requests, and delayed one by 2.7 s. Its check was clean.

The targets are no refusal, no wait over 50 ms and a p99 of 10 ms, at 3 million a second. They are missed. Wherever requests were refused, the load tool itself was 0.4 s late or more, so the cores had run out.
That is to be expected on one machine: while the recruits follow, every command is applied on four ledgers instead of two, and they catch up as fast as they can. Copying twenty times more slowly made no clear difference.
These runs cannot say what a split costs when the spares have machines of their own.

[gentle-splits.md](gentle-splits.md) has the causes, and later figures.

With the default sizes, a first run at 1.5M touched 6 GB for IDs on each of four replicas, and one of them was killed, probably for lack of memory. Its recruits had spent 13 of the split's 22 s in the stage that loads the checkpoint and touches that memory.
