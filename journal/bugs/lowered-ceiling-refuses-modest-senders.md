# A flood beside slow checkpoints gets a modest sender refused

Severity: needless refusals. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the system's limits, on real processes.

**How it showed.** Checkpoints were slower than the log, and one holder flooded. Another, which sent 1,000 requests a second, had 9 to 12% refused, while the flooder had 18 million approved.

**Cause.** By a reading of the code, the router's ceiling falls below what the flooder already has in flight, and then refuses everybody (`in_flight_limit.rs` and `quota_controller.rs` in `crates/router`).

**Proposed fix, untried.** Keep a part of every ceiling for holders with little in flight.

**Tests.** `limits/flood_beside_slow_checkpoints_gets_a_modest_sender_refused.py` is expected to fail.
