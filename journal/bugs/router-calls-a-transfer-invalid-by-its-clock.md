# A router with a slow clock calls sound transfers invalid

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes, with `router_with_a_slow_clock_calls_transfers_invalid.py`.

**How it showed.** While an upgrade from 0.4 was finalized, a router whose clock was two minutes slow answered `invalid` to sound transfers for about 3 s.

**Cause.** A shard that still had the old rules had to call any transfer `invalid`. The router turned that into `unavailable`, unless the ID seemed to be from the future, and it judged that by its own clock.

**Fix.** No shard serves under those rules any more, so the router passes on what the ledger says. The code that judged is gone, and so is the router's reading of a date from the slots. Together with [the retry window](payment-is-applied-after-too-old.md), no answer now depends on a router's clock.

**Tests.** None is left to write. The script needs a shard of version 16 beside this release, which no longer starts.

**Cost.** None.
