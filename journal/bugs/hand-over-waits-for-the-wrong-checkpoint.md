# A hand-over's wait for the comparison has two gaps

Severity: wrong balance, and a false failure. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [that wait](slow-replica-compares-no-checkpoint.md).

**How it showed.**

- A bit flipped between the faulty replica's first and second checkpoint. The hand-over compared the first, the spare had copied the second, and the wrong balance was all that was left.
- The leaving node was evicted during the wait, and the spare took its place uncompared. In a sound cluster the command then waited out `--seconds` and exited with 1, where release 0.3 exits with 0.

**Cause.** The command waits for the checkpoint that the node is writing at its first look, and not for the one that was copied. Only the command waits, while the plan admits a ready recruit at any eviction. It takes the reply of a node that has become a spare for an obstacle.

**Fix.** Two fixes were too narrow. On 2027-01-10 the wait was deleted: [a ledger now checks its own memory](../decisions/self-check.md), and publishes no damaged checkpoint. The command also notices when the spare already has the place.

**Tests.** `replays/hand_over_compares_an_earlier_checkpoint_than_it_copies.py`, `replays/hand_over_misses_that_its_node_was_replaced.py` and `crates/ledger/tests/ledger/faulty_memory.rs`.
