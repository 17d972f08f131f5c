# Replicas that wake from a pause capture a hold that has run out

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test, with fresh seeds and then on real processes.

**How it showed.** Both replicas were paused for 12 s, while the spare and the voters ran on. The requests that had waited were decided at the ledger time of before the pause. A hold was captured 11 s after it had run out, and payments were declined for others. All clocks were right.

**Cause.** The two replicas bore each other's clocks out, and closed slots at once. Neither can vouch for a pause that it slept through. The machines that can had only old readings, which vouch for nothing later. The ledger believed the gap a few milliseconds afterward, which was too late for the requests that had waited.

**Fix.** After a pause of over 1 s, a replica closes no slot until its next entry would take ledger time past the pause (`clock/dates.rs`). It asks the voters every 10 ms meanwhile, as a call ends with its quorum. It gives up after a tenth of the pause, or 300 ms, or when the voters show that its own clocks have jumped.
We first let it wait 300 ms after any such pause. Two older scenarios refused that: one has a short pause with no voters, and one a jump.

**Tests.** The scenario `rule-5-woken-replicas-hear-the-date-first`, which replaces the script `woken_replicas_capture_an_expired_hold.py`.

**Cost.** A pause for which nobody can vouch is up to a tenth longer, and 300 ms at most.
