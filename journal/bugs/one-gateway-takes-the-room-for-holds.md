# One gateway shuts out all holds and freezes

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the system's limits, on real processes.

**How it showed.** A shard had the accounts for which `init` had sized it. One gateway placed small holds until it was declined. Another gateway's first hold was then `ledger_full`, and so were nine of the issuer's ten freezes. Such holds may last 49 days.

**Cause.** The reserve for holders with few holds begins beyond a quarter of `account_memory`. `init` leaves only about a tenth free, so the total runs out first (`live_account/mod.rs` and `annex.rs` in `crates/ledger`).

**Proposed fix, untried.** Take the reserve, and room for the issuer's controls, out of the memory that is really free.

**Tests.** `limits/one_gateway_shuts_out_all_holds_and_freezes.py` is expected to fail.
