# After an accepted loss, a transfer's retry pays its payee twice

Severity: wrong money. Status: fixed in part. Date: 2027-01-10.

**Who found it.** An [independent check of transfers](../runs/check-of-transfers.md) on real processes. Release 0.5 stated it as a limit.

**How it showed.** A transfer of 2,500 was `ok`, and `recover accept-loss` then took its debit. Its retry was `ok` again. The payer had paid 2,500, and the payee had 5,000.

**Cause.** The payer's shard had no trace of the first attempt, and did not know that it had lost anything. A transfer's name has the slot of its debit, so the payee's shard saw a new one.

**Fix.** The payer's shard now knows of its losses, and debits a transfer from before one only on an archive's word that the payee is unpaid. [The decision](../decisions/transfers-after-a-loss.md) has the options. [Wrong clocks defeat it](accepted-loss-is-dated-by-one-reading.md).

**Tests.** `known/retry_after_an_accepted_loss_pays_the_payee_twice.py` and `a_transfer_from_before_an_accepted_loss_needs_the_word_that_its_payee_is_unpaid`.

**Cost.** A transfer that was made during the outage needs an edge with an archive. A late transfer takes one more lookup in the archive.
