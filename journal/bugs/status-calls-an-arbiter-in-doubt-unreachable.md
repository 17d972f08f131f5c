# `status` said that nodes could not reach an arbiter that was only in doubt

Severity: false report. Status: fixed.

While a shard waited for its restarted arbiter to catch up, `status` said of each of its processes "it cannot reach the arbiter". They all reached it, so that sent the operator to look for a fault of the network. The outside check of the promises found it, on real processes.

**Cause.** A node has one word for every arbiter that cannot give it the next epoch, and `status` printed that.

**Fix.** If the arbiter answers `status`, and is in doubt about that shard or full, the note says that the process waits for it, or cannot reach it. The metric's reason is still `arbiter`.

**Test.** `status_does_not_call_an_arbiter_in_doubt_unreachable` in `crates/clockwork/tests/command_line/operating.rs`.

**Cost.** The fix costs nothing.
