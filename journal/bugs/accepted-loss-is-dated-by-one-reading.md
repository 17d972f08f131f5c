# An accepted loss is dated by one reading of the wall clocks

Severity: wrong money. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of [the fix for a payee who was paid twice](retry-after-a-loss-pays-the-payee-twice.md), on real processes. Both cases take an accepted loss and wrong clocks.

**How it showed.** In the first case the replica that returned had a clock ten minutes slow, and only two machines were heard. The retry of a lost transfer was `ok`, and its payee had 5,000 for 2,500. Release 0.5 pays twice with any clocks.
In the second the servers' clocks were a day ahead while the loss was accepted. After they were set right, `clockwork transfer` still called new transfers `too_old`. Release 0.5 does not, so the fix caused this. An edge with an archive gets them through.

**Cause.** The shard asks for the archive's word on every transfer whose ID is from before the loss, and takes the time of the loss from the first entry after it (`notice_loss` in `ledger/src/rules/transfers.rs`). That reading is not checked, and is never corrected.

**Fix.** None has been tried. The earlier fix stays, as a refusal is better than a double payment. The loss could be dated again once the calendar has no gap, or the question could go by the payee's receipts and need no date.

The simulator sees neither case. Its gateways retry no transfer after answers were given up, and its allowance for `too_old` after a loss is wider than the manual's: it adds the clocks' greatest lead, and also excuses a debit that was kept.

**Tests.** `transfers/one_slow_clock_lets_a_retry_after_a_loss_pay_the_payee_twice.py` and `transfers/leap_during_an_accepted_loss_refuses_new_transfers_until_its_date.py` are expected to fail.
