# Reconcile misjudges transfers in three ways

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.**

1. `reconcile --from T` exited with 0, although a transfer from 3 s after T had lost its debit.
2. With `--opening` from within an outage, it listed a whole transfer as having lost 2,500, which the runbook says to correct with a credit.
3. After a transfer between two accounts without a currency, and `set_currency` on one of them, two trial balances each had 2,500 unexplained.

**Cause.**

1. It kept transfers that were debited from the first slot on that the archive has after T. The lost debit was older than any change that was left.
2. It took a backup's debt without a receipt for undelivered. An accepted loss had taken the transfer's end after the receipt was forgotten.
3. It took a transfer to sum to nothing within each currency, and books every account in its closing one.

**Fix.** The first two now ask the archive for the earlier steps of any transfer that they know only in part. For the third, a transfer is booked in its payer's currency, and what it moves to an account of another is the issuer's doing, in both trial balances.

**Test.** In `archive/`: `reconcile_from_misses_a_lost_debit.py`, `reconcile_calls_a_whole_transfer_one_sided.py` and `reconcile_rejects_sound_books_after_set_currency.py`.

**Cost.** It reads the changes from the oldest such debit on once more, which is usually a few seconds of them.
