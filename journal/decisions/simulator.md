# The simulator

Real processes give a few hundred fault runs an hour, and none can be repeated. The aim was 100,000 repeatable runs of
the shipped code in ten minutes on 24 cores. [docs/internals/simulator.md](../../docs/internals/simulator.md) says what it does now. Every figure
here is from a machine with a load of 40 to 130 on 32 cores.

## Choices

These were reasoned about; the alternatives were not built.

- **Stories are straight-line code** (`heal`, `run_for`, `demand`), not a state machine of phases. The world is one value
  with no threads, so a story can simply run it.
- **Two histories.** Gateways' records test the client. A record of each attempt at a node has tighter times, and holds the
  answers that never arrived, so it leaves the checker less slack.
- **Faults strike between two outputs of a turn**, and some wait for a cue such as a seal. A change of epoch lasts a few
  slots, which random times would seldom hit.
- **The good-disk assumption is both guarded and watched.** A guard alone cannot hold it: a swap already on its way may
  evict the good copy. Dropping that swap could stall the run, so the run ends there: 75 of 15,000 did.
- **The door is a stand-in.** Its connection logic is tied to its threads' queues and clock.

## Cost

| Campaign | CPU a seed | Failures |
| --- | --- | --- |
| First 500 seeds | 75 s on 12 threads, with each stuck run waiting 90 simulated seconds | 26 |
| 5,000, after the first fixes | 86 s on 12 threads | 23 |
| 7,000 | 135 ms | 4 |
| 30,000 | about 150 ms | 5 |
| 15,000 | 137 ms | 1 |
| 6,000, after the last fix | 160 ms | 0 |

A run averages 2.4 simulated seconds and 1,800 decided requests. No function stood out in a profile: copying and hashing
took a fifth, and the rest was spread thin. The first large run took 8 s; nine others took 115 s on three threads. The
tests' slice took 57 s on two cores. [bugs.md](../bugs/early-bugs.md) has the failures. Two lost answers, both beyond the good-disk
assumption. The others cost progress, calm, disk space or the accuracy of ledger time.

Each planted bug was caught by one of the first 35 seeds of its story. For eight of the fixes, taking the fix out again made
a seed fail within the first 800.

## What I got wrong

- **The assumption hid a bug.** A run ended as "beyond the assumption" before its newest record was judged. So a cold start
  from a rolled-back disk, the planted breach of Rule 10, got past 1,500 seeds. With the two in the other order, seed 8
  caught it. Nothing but the planted bug would have shown that.
- **The application overloaded its own cluster.** Retries with 50 ms deadlines kept tiny frames full for ever, which looked
  like a lack of progress. Settling now has a long deadline, and new requests wait while 500 are unfinished.
- **Impatient gateways are not calm.** One that doubts a node after 8 slots must call a refusal `unknown` when a pause
  within the bounds made it send twice. Calm runs have a patience longer than `crash_after`.
- **A proof's new ID rested** for longer than a 15 ms retry window, and was too old every time.
- **I took a replica that loses only large datagrams out of the failover story**, thinking that nobody could tell which end
  of such a link is bad. Padded heads can, and it is back in.
- **The first bound on disk use** did not know of spare files. It now counts parts, and allows the spares their own limit.
- **The first check of Rule 5** allowed no jump on one clock, even to a replica alone under an arbiter that tells no time.
  It has no second clock, so that case was allowed, until every arbiter told the time (etcd.md).

## Two races from the model

Each has a story of its own in `races.rs`, and the tests run 20 seeds of each. As shipped, 200 seeds of each passed.

| Taken out | Story | Of 200 seeds |
| --- | --- | --- |
| No fetching before the arbiter is read | `stale-sibling` | All cut an epoch below an applied slot. |
| No fetching by a member that is short of the cut | `stale-sibling` | The same. |
| No checkpoint of a later epoch | `later-checkpoint` | All install it. The story stops there, short of the false `Forked`. |

## Changed checks, reviewed by someone who did not change them

| Change | Verdict |
| --- | --- |
| Long deadlines for settling, and at most 500 unfinished requests | Right for a stand-in door, but **weaker**: no run makes a retry storm. The chaos scenario `retry_storm` does. |
| Rule 5 excuses a lone replica under an arbiter that tells no time | **Weaker**, and fitted to the code. No shipped arbiter is like that. The excuse has since been removed (etcd.md). |
| Calm gateways have a patience of 100 slots | Right, but kinder than the client's default of 60. With 60, 600 calm seeds passed too. |
| The bound on disk use allows for spare files | Right: the allowance is the store's own limit, and the count of parts is new. |
| A proof's new ID is sent at once | Right, and as strict: only the simulator's own rest went. |
| A whole replica's black hole left the failover story | Was weaker. It is back as it was. |
| The probe for a node that is unfit for lack of the arbiter went | Right: nodes never tell that event. |
| Every probe must be reached in 3,000 seeds, not 600 | Looser, but it measures coverage and no promise. The least that run fell from 600 to 500. |
| A record is judged before the assumption; waits of 15 to 60 s, not 90; more skew in calm runs | Stricter. |
