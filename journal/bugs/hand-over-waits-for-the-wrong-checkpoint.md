# A hand-over's wait for the comparison has two gaps

Severity: wrong balance, and a false failure. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of [that wait](slow-replica-compares-no-checkpoint.md).

**How it showed.**

- A bit flipped between the faulty replica's first and second checkpoint. The hand-over compared the first, the spare had copied the second, and the wrong balance was all that was left.
- The leaving node was evicted during the wait, and the spare took its place uncompared. In a sound cluster the command then waited out `--seconds` and exited with 1, where release 0.3 exits with 0.

**Cause.** The command waits for the checkpoint that the node is writing at its first look, and not for the one that was copied. Only the command waits, while the plan admits a ready recruit at any eviction. It takes the reply of a node that has become a spare for an obstacle.

**Fix.** Two fixes were too narrow, and no third was built. The rule belongs in the plan: a recruit should not be ready until another replica has confirmed a checkpoint at or after the one that it copied. An idle shard would then have to take one on demand.

**Tests.** `replays/hand_over_compares_an_earlier_checkpoint_than_it_copies.py` and `replays/hand_over_misses_that_its_node_was_replaced.py` are expected to fail. CI skips them, as their stages are races with a checkpoint.
