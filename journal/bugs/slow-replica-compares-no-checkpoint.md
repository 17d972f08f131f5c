# A replica that was two checkpoints behind compared none

Severity: wrong balance, and the sound copy lost. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for hand-overs](hand-over-copies-an-uncompared-checkpoint.md).

**How it showed.** The faulty replica had published a second checkpoint while the sound one still wrote the first. The hand-over did not wait, and the wrong balance was all that was left.

**Cause.** Replicas compared only their newest checkpoints. One that was always slower could thus go without any comparison, and the hand-over saw none to wait for.

**Fix.** A replica keeps its peer's digest for the checkpoint that it is still writing, and compares it when its own is done. The hand-over waits for that one if a peer has got as far, or further.

Our first version kept the digest only within its epoch. Naming the recruit begins a new one, so the script still failed. A checkpoint is of committed entries, which no later epoch changes.

**What is left.** [The wait has two more gaps.](hand-over-waits-for-the-wrong-checkpoint.md)

**Tests.** `replays/hand_over_passes_a_checkpoint_that_is_two_behind.py`. No model covers the comparison of checkpoints; 100 seeds of the profile `divergence` pass.

**Cost.** None.

Since 2027-01-10 [a ledger checks its own memory](../decisions/self-check.md), which ends what was left.
