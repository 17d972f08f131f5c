# Machines that had been suspended caught an old arbiter up

Severity: lost data. Status: fixed.

**How it showed.** As with [a frozen replica that was given up](frozen-replica-that-was-given-up-caught-up-an-old-arbiter.md) and [frozen members whose loss was accepted](frozen-members-catch-up-an-old-arbiter.md), but their whole
machines were suspended. They woke, and caught an old arbiter up to an epoch after which another had answered. It was found by reading, and staged in the simulator.

**Cause.** A process knew that it had stood still only from its monotonic clock, which stands still in a suspended machine too.

**Fix.** A gap in either of its clocks counts, as it does for the lease (Rule 21).

**Tests.** The scenarios `rule-21-given-up-replica-is-only-suspended` and `rule-21-suspended-members-whose-loss-was-accepted`.

**Cost.** A wall clock that steps ahead by over `hung_after` passes for [a pause](pause-beside-the-arbiter-while-a-replica-is-down.md), until that process next reads an arbiter that is sure.

**What is left.** A machine that wakes with both clocks where they were cannot tell. It is like one that [runs on out of reach](running-members-catch-up-an-old-arbiter.md).
