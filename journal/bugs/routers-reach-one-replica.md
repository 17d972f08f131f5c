# `wait`, `status` and `drain` passed routers that reached only one replica

Severity: false report. Status: fixed.

After a move, the routers had the old cluster file. `wait` succeeded, and draining the other replica stopped all payments.

**Cause.** Routers reported only the shards that they could not reach at all.

**Fix.** They also report each member that has been silent for `hung_after`, or that their file lacks. `status` notes it, `wait` waits for it, and `drain` refuses if a router reaches none of the replicas that stay.

**Test.** `routers_that_reach_only_one_replica_hold_up_wait_and_drain` in `crates/clockwork/tests/command_line/procedures.rs`.

**Cost.** The fix costs nothing.
