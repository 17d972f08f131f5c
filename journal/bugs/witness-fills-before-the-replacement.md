# After one crash, the witness fills before a spare replaces the replica

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the system's limits, on real processes.

**How it showed.** One replica was killed in a cluster that `init` had sized, beside a spare with room. Under one gateway's flood the witness was full after 9 to 15 s, and every gateway was then refused for about 50 s. Under card payments at 93% of the planned peak it was full after 46 s, and the shard stopped for 16 to 18 s. At 67% it stopped for 2 s.

**Cause.** A replacement waits for `replace_after_millis`, however fast the witness fills (`membership/absence.rs`). Requests beyond a holder's share are still logged. `init` also plans 32 bytes for a command, and a card payment takes 108, as with [its other sizes](init-plans-only-for-plain-payments.md).

**Proposed fix, untried.** Recruit as soon as the witness would fill before a copy can end, and share out its remaining log by holder.

**Tests.** `limits/card_payments_and_one_crash_stop_the_shard.py` and `limits/flood_after_one_crash_stops_the_shard.py` are expected to fail.
