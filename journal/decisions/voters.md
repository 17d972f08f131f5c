# What do we do about an arbiter that forgets?

**Answer.** We replicate it on a few voters, under one quorum rule that tolerates old and blank disks, and delete every attempt to rebuild its memory from the nodes.
**Date:** 2027-01-08. **Status:** stands. It replaces Rule 21, [etcd.md](etcd.md), and the one process of [arbiter.md](arbiter.md), whose reasons for having an arbiter at all still hold.

[docs/operating/voters.md](../../docs/operating/voters.md) has the rules. [leases.md](leases.md) has the shards' side, and [running-voters.md](running-voters.md) the operator's. All figures here are from one
shared and very busy machine, and [the raw results](../data/voters.md) name their commits.

## The problem

The arbiter picks one successor for each epoch. If its disk goes back, it picks a second one, and [the same money is spent twice](../bugs/old-arbiter-forks-the-shard.md).
We promise that an old or empty disk costs only time, so that had to be survived.

At c86cc828 four known bugs lost data, and one let two sides answer:

- [A replica that was given up catches an old arbiter up](../bugs/given-up-replica-catches-up-an-old-arbiter.md), and so do [members whose loss was accepted](../bugs/running-members-catch-up-an-old-arbiter.md).
- [A replaced node returns unseen, and two disks go back](../bugs/replaced-node-returns-unseen-and-two-disks-go-back.md).
- [An arbiter that goes back to its start begins a second ledger](../bugs/arbiter-goes-back-to-a-new-cluster.md).
- [Members that run on fork a shard that was given a new machine](../bugs/accepted-loss-and-a-new-machine.md).

Their files prove that no fix keeps the other promises, by runs that no process can tell apart. But in each proof, one process's disk is the arbiter's whole memory, or the members must go on without it.

## What we had tried

| Attempt | What it did | Why it failed |
| --- | --- | --- |
| One process, one disk | It granted any swap that followed what its disk had. | An old disk forked the shard. |
| etcd | It outlived a machine. | Raft trusts every disk. [An empty member voted again](../bugs/empty-etcd-member-votes-again.md), [a term had two leaders](../bugs/two-etcd-leaders-of-one-term.md), and [a restored member became a second arbiter](../bugs/restored-etcd-member-is-a-second-arbiter.md). Our guards around it grew to 2,621 lines. |
| Doubt and vouching (Rule 21) | After each start the arbiter granted nothing, until enough nodes had said which configuration was the newest. | "Enough" meant that the silent ones could not have made an epoch. That depends on who exists, which is what the arbiter had forgotten. |
| Eligibility, lists of standbys, counting sleepers and blank disks | Each closed one way for an epoch to rest on a process that the others did not know of. | Each opened the next case, or a stall. The rule came to 29 files of bugs, 35 planted bugs and 60 scenarios. |

The cause is the same throughout. A quorum is safe because any two meet, and that needs a fixed, known set. Rule 21 took its quorums from a crowd that changed.

## The options

Only the last was built. The others are reasoned.

| Option | Verdict |
| --- | --- |
| Do nothing, and document the five bugs | They lose acknowledged answers. |
| Trust the arbiter's disk | It is simple, but one restored snapshot forks the ledger. It stays only for a test cluster's lone voter. |
| A Raft or Paxos library | The ones that we looked at for the design (openraft, raft-rs, OmniPaxos) promise nothing about old disks. We would have etcd's bugs again. |
| Plain majorities, with a restarted voter silent until it has caught up | After a power cut all have restarted, and nobody can catch anybody up. |
| Always the larger quorum | Three voters would then need all three for every failover. |
| Voters inside the nodes | Every crash of a node would restart a voter, just when the quorum is needed. |
| **A majority that has not restarted, or else f more** | Chosen. The record names the voters' incarnations, so the proposer can see which case it is in. |

The design credits its fault model to Dinis, Druschel and Rodrigues (NDSS 2023), and V2 answers the unstable quorums of Michael et al. I did not open either paper.

## An example

Any two quorums share a voter that remembers. Say that `arbiter0` and `arbiter1` accept an eviction while `arbiter2` is away, and `arbiter0` then goes back to yesterday's disk.
It and `arbiter2` are a majority that knows nothing of the eviction, but only one of them is named. So a quorum takes all three, and `arbiter1` remembers.

## What building it changed

The design had a model of its own, which did not cover progress or the first record. The last row here was seen in a test, and the others are reasoned.

| Question | The design | What was built, and why |
| --- | --- | --- |
| When is a voter blank? | Until it has stored a record that names it, for every shard. | When the record names another disk. With the design's flag, a power cut between choosing the first record and storing it leaves every voter blank for good. A disk's ID also needs no list of all chains, which splits will change. |
| Who checks V2? | A restarted voter refuses the round. | The proposer does not count it. A stray vote is harmless, and the voter has one rule fewer. |
| How does a chain begin? | If every voter answers and has no record. | That check and the write must be one step, or two commands both pass it. So the first record is chosen by Paxos too, with every voter as the quorum. |
| How does a rebuilt chain win? | By a new random name. | Names have no order, and nodes show the old record to the emptied voters within a second. So it has a generation, which is the time, or one more than the last that any voter has. |
| Whose address counts? | The record's. | The cluster file's. Otherwise a cluster that is moved while stopped has no quorum. |
| Who drops whom? | Any voter drops a silent one. | Only a voter that hears most of the others. Without that, voters that had all been cut off dropped one another on their return. |

## The model

The design's model searched an abstraction, and found no fork in 168 million states. The project's model (`testing/sim/src/bin/model/voters`) searches the shipped `Voter` and `Proposer`, at smaller bounds.
It demands that no version has two records, and that no call finds a record whose successor was chosen before the call began. Its 12 searches hold in 6,108,504 states, and take 100 s on three cores.
They have rival swaps, reads, rival beginnings, a voter added, removed and named again, and 3 to 5 voters. None has more than two calls at once, or more than three restarts.

Each rule is needed:

| Without | The search finds | After so many states |
| --- | --- | --- |
| V1, with plain majorities | two records | 16,526 |
| V2 | a stale read | 164,237 |
| V3 | a stale read | 10,279 |
| V4's order, so that votes are forgotten too soon | two records | 10,739 |
| V5 | a stale read | 4,972 |
| V6, with a majority to begin | two first records | 13,491 |
| The limit of f voters behind | a stale read | 10,717 |

    cargo xtask model --only " voters, "
    cargo nextest run -p clockwork-sim --bin model voters --no-capture

**Progress** is checked by seeded runs with stewards, four callers, 3 to 9 voters, and lost, late and repeated messages. In each of 10,000 seeds, every voter was named and a swap worked within 3 s of the last fault.
When rivals all propose at the same instant, the last of them knows the winner after this long, in simulated time with no time for syncs:

| Rivals | One way | Median | Longest of 10,000 |
| --- | --- | --- | --- |
| 1 | 0.25 to 0.5 ms | 1.6 ms | 2.0 ms |
| 2 | the same | 4.5 ms | 9.1 ms |
| 32 | the same | 5.3 ms | 10.2 ms |
| 2 | 10 to 20 ms | 137 ms | 204 ms |
| 8 | the same | 163 ms | 466 ms |

    SEEDS=10000 cargo nextest run -p clockwork-register --no-capture

**On real processes**, machines with a voter and a replica set or a spare were killed, frozen, rolled back and wiped under load, with power cuts between. With two replicas and one machine at a time, 12 of 12 runs passed and 526,865 records
were checked. With three replicas and two machines, so did 12 of 12, with 449,411. `old_replica_and_old_voter_take_nothing_over` fails when the voters use plain majorities.
With a lone voter's disk filled to the last block, a pause and a drain each cost no payment (`power/arbiter_with_a_full_disk_stops_a_healthy_shard.py`).

## What it costs

**Time.** A swap is two round trips and two syncs, where it was one round trip and a renamed file. The callers and all voters shared three cores and one disk. These are the medians of two runs:

| Voters | Read | Swap | Swap, one voter frozen | 256 shards swap at once: p50, p90 | All start, and are named for 256 shards |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.06, 0.07 ms | 2.9, 4.0 ms | | 8 and 21, 11 and 28 ms | 0.2 s |
| 3 | 0.08, 0.19 ms | 2.1, 2.0 ms | 1.6, 1.6 ms | 16 and 67, 11 and 116 ms | 0.3, 0.5 s |
| 5 | 0.38, 0.38 ms | 3.1, 3.0 ms | 2.9, 3.0 ms | 24 and 66, 29 and 72 ms | 0.9, 0.8 s |

The old arbiter's swap took 1.8 to 8 ms on a busy machine, and etcd's 2.5 to 16 ms ([etcd.md](etcd.md)). They were not timed again beside the voters. A failed voter costs no election, where etcd's leader cost 70 to 100 ms.

**Availability.** None of these loses an answer.

- A shard with a replica away stops 5 s after the quorum is gone. It used to serve on. A whole shard serves with every voter down.
- With 2f + 1 voters there is no quorum while one is down and f others have restarted, until the first returns or has been dropped. On three machines that includes a reboot of the surviving replica's machine
  in the first minute, which the old arbiter on a third machine survived. [The old proof](../bugs/restart-beside-the-arbiter-while-f-are-down.md) still applies here, and 4f voters end it.
- A dropped voter no longer helps. If a second of three machines is destroyed before the first returns, the shard waits for an operator.
- More than f wiped voters need `recover rebuild-configuration`. So does a lone voter that is wiped, which the nodes used to catch up by themselves.
- A new cluster needs every voter once.

**Code.** The design expected 1,200 new lines. The register has that many, and its processes and client another 2,000 with their unit tests, in place of 3,505.

## Wrong guesses

- **That the quorum's clocks are enough for Rule 5.** A call ends with its fastest voters, so two near clocks that are wrong together would hide a far one that is right. That is
  [a bug that we had already fixed for etcd](../bugs/cold-start-leaps-before-etcd-is-heard.md), and I had built it again. A node now keeps a recent reading of every voter's clock.
- **That f is one fewer than `min_copies`.** Three replicas with `min_copies = 1` would then have tolerated one bad disk among five voters. It follows the replicas.
- **That kills, rollbacks and lost messages are enough to find a fork.** With plain majorities planted, 100 seeded runs all passed. Once voters were also cut off, seed 60 forked, and a test now demands that.
- **That every search of the real code ends.** One never did, because the model let a steward outlive its voter and ask for ever that a dead incarnation be named.

## What is not covered

- A voter that is dropped or removed while it is behind stays behind, for a process that still has the old record. Only more than f of those at once can mislead it.
- Damage to a voter's very last write looks like a torn write. It counts as an old disk, within f.
- No voter tries a write while it is idle. If the disks of a whole quorum hang at once, reads go on until the first swap, and a shard may seal in vain. (Since 0.4 each voter syncs an empty write every 3 s.)
- The fuzz target `voters` has run for only 455,000 inputs, and found nothing.
- Nothing ran on separate machines.
