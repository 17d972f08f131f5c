# Witnesses

An evicted replica is now replaced at once by a witness, which keeps only the log, and later by a spare that copies the shard. So a false eviction costs a stall, and no durability.
[docs/internals/protocol.md](../../docs/internals/protocol.md#witnesses) has Rules 16 to 19, [running-spares](running-spares.md) the choices around the process, and [failover](failover.md) the measurements.

## The problem

A pause of 50 ms looks like a crash. On noisy separate machines we saw ten evictions in ten seconds with no fault injected. Each left a shard answering from one disk, so destroying
*one* machine at that moment lost acknowledged payments, although the brief promises to survive one crash with two replicas. `min_copies = 2` closed the hole only by refusing requests at every pause.

## The options

| Option | Why not, or why |
| --- | --- |
| A longer `crash_after` | It makes false evictions rarer, never impossible, and every real failover slower. |
| A third full replica | It costs half as much again in memory, disk and CPU, and every answer waits for the slowest of three. |
| Any two of three logs | That is voting, which the brief rules out, and it does not mask a slow sequencer. |
| A witness in every epoch | Every answer would wait for a third disk, to insure against something that is rare. |
| **A witness only while a replica is away** (Harp, Cheap Paxos) | It costs ten heartbeats a second until it is needed. The price is a harder protocol: what the evicted replica has must stay joined to what the witness has. |

These were weighed, not built. The choices below are within the last.

## What we decided while building it

**A witness always has a stretch.** The first draft had a witness without one, and a rule for when a stretch may be dropped. It had a hole: a standby that had offered its log, and was not chosen at first, could
drop it and then be named on the old offer. Now a standby never drops anything. It only skips to a committed entry that it lacks, which proves that no epoch can name the old log. That removed a state, and lets a witness
use the replica's code for joining, sealing and reporting unchanged.

**Rule 16 is strict.** An epoch that refuses requests because it has one member looks harmless, and release 0.1 had those. But its cut commits entries that only the survivor has. If that machine is then
destroyed, the evicted replica cannot tell that nothing more was answered, and the shard waits for an operator. So the survivor now stays sealed until a second copy reaches the cut.

**The design's Rule 16 was too strict in one case.** It says that *every* epoch has `min_copies` members. With no spare left, that deadlocks:

1. `r0s0` and `r1s0` are the members. `r1s0` restarts with a disk that was rolled back behind the last cut.
2. Rule 10 lets it fetch nothing until the next epoch, or it would pass for a good disk in a cold start.
3. The next epoch needs two members, and so waits for `r1s0` to fetch.

An epoch may therefore lack one member for each that has really failed: it reports a blank disk, lacks a committed entry, or is lost. Such an epoch answers nothing. The simulator later found the same
circle behind a full witness ([bugs.md](../bugs/early-bugs.md)).

**Standbys are called at half of `crash_after`.** A witness needs a manifest write (three syncs), a connection, a fetch and a sync of its log before it can be named. Done after the seal, that would all add to the failover. Done while the shard is
stalled anyway, it is mostly hidden. A call that turns out to be needless costs the spare those few writes.

**An answer waits for the commit, and not for a message of its own from the witness.** The witness confirms to every member as a replica does, so the commit already compares its digest. No new message was needed.

**Only time releases a replica.** A full witness could release it too, and keep the shard serving. But then a pause of the replica and a burst of traffic would together spend one of the f failures, with nobody told in advance. So a shard
whose only witness is full refuses requests until `replace_after`, and `init` sizes the witness's log so that this does not happen.

**A lost replica's place is in the configuration.** A *recruit* is named first, and gets the place only when it is admitted, so the old machine can still win the race. The other ways were a controller, which is one more thing to keep alive, and letting
every spare start copying, which would take a shard's link several times over.

## The model

`cargo xtask model --witnesses` runs the real `plan`, `trim` and `keep` in every order of events, within small bounds. No step destroys a machine. Each state is asked whether the listed nodes could still rebuild every answered entry after any of the
failures that are left. That includes the two ways out of Rule 18 that the design had not checked: a base that moves, and a replica that is given up as lost.

| Replicas | Spares | Entries | Epochs | Also | States |
| --- | --- | --- | --- | --- | --- |
| 2 | 1 | 3 | 4 | Only one cut is kept | 5,443,962 |
| 2 | 1 | 2 | 4 | | 491,112 |
| 2 | 2 | 2 | 3 | A spare is on a replica's machine | 2,259,193 |
| 2 | 2 | 1 | 4 | | 1,178,842 |
| 2 | 1 | 2 | 3 | One failure | 2,374,455 |
| 2 | 2 | 1 | 3 | One failure | 4,536,144 |
| 2 | 1 | 1 | 3 | One failure and a restart | 1,200,046 |
| 2 | 1 | 1 | 3 | Two failures: it may stop, but not lie | 944,924 |
| 3 | 2 | 1 | 3 | | 3,421,871 |
| 2 | 2 | 2 | 4 | Run once, outside the suite | 39,794,562 |

It found no violation. Each of eleven planted mistakes breaks it, within 15 steps. Full witnesses and replacement came later, and replacement together with a failure is [only walked through](model-check.md#changes-of-the-cluster-file-and-walks).

The last row is the smallest in which a retired witness skips and is then named. There a twelfth mistake, `IgnoreWhatReplicasHave`, breaks the promise in 19 steps: a proposer that hears the
witness's new base, but not the retired replica, releases that replica. That is why a witness reports what it skipped to.

## Wrong guesses

- We meant to leave out the design's "copy a new checkpoint beside the old one", since a retired replica can replay from the witness. If the witness is the machine that dies, it cannot. The simulator showed the shard stalled for all of `replace_after`, and the copy was built.
- We expected the witness to decide how long a failover takes. It does not: see [failover](failover.md).
- The first test for lateness took losses within the bound for slowness, and the first test for a full log took entries that had yet to be written for a lack of space. Both showed in the first runs.
