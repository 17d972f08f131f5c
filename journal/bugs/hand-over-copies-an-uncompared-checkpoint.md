# A hand-over put a faulty replica's copy in the sound one's place

Severity: wrong balance, and the sound copy lost. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One bit of an idle balance flipped in a replica's memory, and its next checkpoint kept it. The sound replica wrote its own more slowly, and was handed over meanwhile. The spare copied the faulty checkpoint, and the sound replica erased its folder. No alarm came, and an uncovered payment was approved.

**Cause.** Whole states are compared only when two members have published a checkpoint of one slot. The sound replica left before it had.

**Fix.** A replica's status names the checkpoint that it is writing. If a peer has published that one, the hand-over waits for it, and is refused if the replicas then disagree. `move` hands over in the same way.

We first thought of having a source withhold a checkpoint until it is compared. But a busy replica skips checkpoints, and a report does not say which one is being written, so an idle shard might withhold it for ever.

**What is left.** A bit that flips in the only replica that serves, or that a replica hands on before any peer begins that checkpoint, has nothing to be compared with. The promises assume that processes compute rightly. We did not try splits.

**Tests.** `replays/hand_over_copies_a_checkpoint_that_was_never_compared.py`.

**Cost.** A hand-over can take as much longer as one checkpoint of the node that leaves.
