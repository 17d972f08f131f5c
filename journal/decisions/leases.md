# The shards on a replicated arbiter: leases, clocks and the simulator

**Question.** Once the arbiter is a quorum of [voters](../../docs/operating/voters.md) that does not forget, what can the shards' protocol drop, and what must it keep to fence the members whose loss was accepted?

**Answer.** Doubt, vouching, eligibility and the lists of standbys are gone, and with them four ways to lose answers and one to fork. Only a quorum renews a lease, and only a shard with a replica away needs one.
The price is that such a shard stops 5 s after the quorum is gone, and that a replaced replica's folder is seldom of use to `accept-loss`.

Date: 2027-01-08. Status: built. The design asked for 100,000 seeds, and [7,300 have run](#the-campaign).

## The problem

The old arbiter had one disk, so Rule 21 rebuilt its memory from the nodes, and Rule 20 let the nodes renew each other's leases. Both counted who *might* be out there. An operator can always add
one more machine, and each fix left a smaller hole: [a replica that was given up](../bugs/given-up-replica-catches-up-an-old-arbiter.md), [members whose loss was accepted](../bugs/running-members-catch-up-an-old-arbiter.md),
[a new machine](../bugs/accepted-loss-and-a-new-machine.md), [two old disks](../bugs/replaced-node-returns-unseen-and-two-disks-go-back.md) and [a second first epoch](../bugs/arbiter-goes-back-to-a-new-cluster.md).

## Who needs a lease

Only the last was built. The others were reasoned about.

| Option | Why not, or why |
| --- | --- |
| The nodes renew it, as before | Members that are cut off cannot tell a dead replica from one that an operator has given a new machine. |
| Every epoch needs one from the voters | It is the simplest, but the voters' failure would stop every shard after 5 s. |
| Nobody needs one, and the operator turns the machines off | That is [the first fork](../bugs/accepted-loss-forks.md) again. |
| Only an epoch that lists a replica's folder outside its members | Both sides read the same list in the same record. With none, no loss may do without all members, so they need not ask. |

A former replica's folder leaves the list in the very swap that makes the shard whole, so that costs no change of epoch.

## What it costs

- A shard with a replica away stops 5 s after the quorum is gone. It used to serve on.
- If both members of a whole shard come back blank, `accept-loss` refuses the folder of a replica that was replaced earlier. A blank disk may be in a new machine, while the members run on and need no lease.
  [That copy](../bugs/replaced-replica-cannot-give-its-copy.md) can be used only beside a member's own disk, however old.
- Two of the six stalls that the voters close need 4f of them. Three more come back with 2f+1 voters if the absent machine has one that has not been dropped.

## Wrong guesses

- **That only Rule 21 used the announced processes.** The feed used them to find who may still have its files. It now has its own list, `feed_holders`.
- **That a lease hurts only when the quorum is gone.** One member replica that alone is cut off from the voters would have stopped its shard, although the others could go on without it. With half of its lease used up it
  now calls itself unhealthy, and is left out (`rule-20-replica-without-voters-is-left-out`).
- **That any one voter's clock would do for Rule 5.** A lone survivor then stops for a single voter with a wrong clock. The one nearest to the voters' median counts (`rule-5-one-voters-clock-stops-no-lone-survivor`).
  To count them all would let three voters outvote a shard's own machines.
- **That a call's reply has every voter's clock.** It ends with its quorum, so the slowest voter was never heard, and could not contradict a leap. The client now adds each other voter's last reading.
- **That such a reading's age can be told from the monotonic clock.** That stands still in a suspended machine. A reading from before 70 s of sleep then spoke for the slot clock, and new IDs were refused as too far in the future.
  Seed 35 of `long-outage` found it. Only a clock that was read during the call can now do that (`rule-5-voters-clock-from-before-a-suspension`).

## The model

The model of doubts is deleted. The model of changes now checks Rule 20: it runs the shipped `plan` and `lease`, each member's lease is part of its state, and the operator accepts a loss without turning anything off.
The old model took a silent member to be off. It takes the arbiter to be one register, which is what the voters' own model checks. It has no clocks, so it assumes that a fence outlasts a lease.

| Check | Bounds | Result |
| --- | --- | --- |
| Every run, 7 searches | 3 to 5 epochs, with a spare or a replica added or removed, or a replacement. Five of them reach an accepted loss. | Hold in 5,105,524 states, in 250 s on two threads. |
| 3,000 walks for each of 98 bounds | 30 epochs and 12 restarts, with lost and old disks | Hold. |

A search of five epochs with two spares and a replacement was stopped after about 13 minutes of CPU, and taken out of the suite.
The tests demand that walks catch members that answer without a lease, new members that do not wait, and a loss from an unlisted folder.

    cargo xtask model --only "Rule 20"

## The campaign

The simulator runs the shipped `Voter`, `Steward` and `Proposer` over its own network and disks. Its excuse for a shard whose empty arbiter met blank nodes is gone.

The scenarios of Rules 20 and 21 were ported, and keep their names. Where one put the arbiter back, it now cuts one voter off for a while, puts a second back and cuts off the third, so that the two which are heard are a majority that
knows nothing. 30 of them fail if a plain majority is taken for a quorum, among them those of the four ways to lose answers. Three scenarios changed their promise: `rule-20-payments-outlast-the-arbiter` holds only for whole shards,
`rule-20-former-replica-keeps-its-folder` now expects a refusal, and `replaced-replica-gives-its-last-copy` needs a member's old disk.

| Profile | Seeds | With an old voter; a blank one | Failed | Seconds, threads |
| --- | --- | --- | --- | --- |
| The default mix, before the client added far voters' clocks | 3,000 from 1000000 | 363; 388 | 0 | 517, 4 |
| The default mix | 1,200 from 4000000 | 153; 144 | 0 | 254, 3 |
| `old-arbiter` | 400 from 2000000 | not counted | 0 | 361, 2 |
| `lasting-faults` | 300 from 3000000 | 36; 42 | 0 | 543, 2 |
| The default mix, after the last fix above | 2,400 from 5000000 | 302; 309 | 0 | 729, 3 |

The machine was shared and busy. At 1.1 to 1.6 seeds a second for each thread, the 100,000 would take about 20 hours of one core.

    cargo xtask sim --from 10000000 --seeds 100000
    cargo xtask sim --from 20000000 --seeds 5000 --profile old-arbiter
