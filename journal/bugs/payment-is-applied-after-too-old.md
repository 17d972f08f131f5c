# A payment is applied after its retry was called too old

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent checker of clients' records, once in 2 million requests, and then with a script.

**How it showed.** In a cluster with `enforce_retry_window`, which `dev` turns on, a payment waited in the socket of a paused node. Its retry elsewhere was `too_old`. The node woke, and the payment was applied.

**Cause.** Each router refused by its own idea of ledger time, and one that wakes has an old idea. A comment called a wrong time safe, as a refusal has no effect. But `too_old` also promises that nothing will have one later.

**Fix.** Only the ledger says `too_old`. A sequencer with the setting marks its entries, and the ledger then refuses IDs from before the window by the entry's own time. That never falls, and every replay decides alike. The mark is a spare bit of the entry's clocks, and is set from version 18 on.

| Option | Verdict |
| --- | --- |
| Refuse at the sequencer | Two sequencers still differ by the entries that are in flight. |
| Move the horizon | A late request then needs an archive that is less than one window behind. Tests use windows of a second. |
| Make it a shared setting | Existing cluster files would no longer agree with their configurations. |
| Delete the setting | Developers would first meet `too_old` in production. |

**Tests.** `time/payment_is_applied_after_it_was_called_forgotten.py`, and `an_entry_that_enforces_the_window_refuses_every_older_id_whether_or_not_it_is_known`.

**Cost.** Until an upgrade from 0.5 is finalized, the setting does nothing. Commands that take no run cost one more comparison.
