# Java refuses card payments below `maxOutstanding`

Severity: needless refusals. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the clients, on real processes.

**How it showed.** With a limit of 2, every `authorizeByCard` was `overloaded`, though they were sent one at a time. With a limit of 1,000, a burst of 1,000 had 143 refused.

**Cause.** Java counts calls, and passes the same number to the Rust client, which counts requests (`clients/java/src/connect.rs`). A call by card begins with three reads at once.

**Proposed fix, untried.** Count each call once, in one place.

**Tests.** `clients/java_refuses_card_payments_below_max_outstanding.py` is expected to fail.
