# Replicas that wake from a pause capture a hold that has run out

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test, with fresh seeds and then on real processes.

**How it showed.** Both replicas were paused for 12 s, while the spare and the voters ran on. The requests that had waited were decided at the ledger time of before the pause. A hold was captured 11 s after it had run out, and payments were declined for others. All clocks were right.

**Cause.** The two replicas bore each other's clocks out, and closed slots at once. Neither can vouch for a pause that it slept through. The machines that can had only old readings, which vouch for nothing later. The ledger believed the gap a few milliseconds afterward, which was too late for the requests that had waited.

**Fix.** After a pause of over 1 s, a replica closes no slot until its next entry would take ledger time past the pause (`clock/pause.rs`). It asks the voters every 10 ms meanwhile, as a call ends with its quorum. It gives up after a tenth of the pause, or 300 ms, or when the voters show that its own clocks have jumped.
We first let it wait 300 ms after any such pause. Two older scenarios refused that: one has a short pause with no voters, and one a jump.

We then looked for the same mistake where a hypervisor suspends both machines, and the simulator showed it at once. Only the wall clocks show such a pause, so it looks like a leap, which must stop nothing.
After a leap of over 5 s a replica therefore waits for the voters' next reply, for 50 ms at most. It waits up to 100 ms, for the standbys, only if most of those voters have been steady through that time.

**Tests.** The scenarios `rule-5-suspended-replicas-hear-the-date-first` and `rule-5-woken-replicas-hear-the-date-first`. The second replaces the script `woken_replicas_capture_an_expired_hold.py`. `time/suspended_replicas_capture_an_expired_hold.py` shows the suspension on real processes.

**Cost.** A pause for which nobody can vouch is up to a tenth longer, and 300 ms at most. A leap of a replica's own clock costs one call to the voters.
