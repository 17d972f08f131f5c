# A replica that has rejoined may never have heard a former spare

Severity: lost data. Status: fixed.

**How it showed.** In a cluster of several shards, `r1s1` had once been a spare, and still stood by for shard 0. `r1s0` restarted and rejoined while it could not hear `r1s1`. Then `r1s0` and the spare were paused, and `r0s0` answered with `r1s1` as
its witness. The arbiter came back with a disk from before that, while those two were out of reach. `r1s0` and the spare caught it up to the old epoch, from which the shard could fork. It was seen only in the simulator.

**Cause.** A replica knew of former spares only by having heard them since it started.

**Fix.** A configuration announces every process that stands by, and a doubt counts all of those. A process may be a member only once `min_copies` machines have synced its announcement (Rule 21, `membership/eligibility.rs`).
That replaces three guesses at how many such nodes there might be.

**What failed.** Counting the nodes that a replica had heard, and assuming one after a restart, each left a case. To assume one always would have stopped a cluster whenever a replica fell silent together with the arbiter.
Announcing such a node at once made healthy shards change their epochs for another shard's failure, which seed 2000159 showed.

**Test.** The scenarios `rejoined-replica-never-heard-a-former-spare`, `replaced-node-disturbs-no-other-shard`, and `an_epoch_has_no_process_that_a_doubt_could_overlook` in the model.

**Cost.** Another shard's node cannot stand in until it is listed, which takes up to two changes of epoch in the two seconds after a standby is lost. So it no longer helps a shard that loses a replica and its spare at once.
 The formats of folders, of the arbiter's records and of datagrams changed.
