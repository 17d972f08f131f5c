# Shards that wake together answer out of order

Severity: wrong order. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent checker of clients' records, on real processes.

**How it showed.** A machine with replicas of four shards was paused until witnesses stood in, and took over when the other machine died. For about 0.1 s, shards answered up to a slot before each other's earlier answers.
The simulator shows the same when a whole cluster is paused for so long that its crystals drift apart.

**Cause.** A waker hid its slot clock for as long as it listened. Those that woke together therefore heard nothing, and all began to answer at the same moment, each by its own guess or its own drift.

**Fix.** Waking has two stages (`clock/waking.rs`). The clock is hidden only until the replica knows how far the slots have come, and a guess is on the voters' disks. It is then shown, and the replica listens for another 50 ms before it answers. That is how a cold start already worked.

**Tests.** The scenario `rule-14-shards-that-wake-together-hear-each-other`, which replaces the script `shards_that_wake_together_answer_out_of_order.py`.

**Cost.** A waker that meets a running member waits 50 ms as before. One that goes by the mark waits for a call to the voters longer, and one that can ask nobody waits 550 ms in place of 500.
