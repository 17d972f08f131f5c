# A late reversal was refused for good if its payment had arrived as a repeat with a new time

Severity: wrong money. Status: fixed.

**How it showed.** A 0200 was lost, and its 0201, with a later field 7, was approved. Once that was forgotten, the 0420 that quoted the 0200 got `12` from an edge with an archive, and the debit stood. So did a hold.
A tester of the clients found it on real processes.

**Cause.** The feed did not say whether the later message was a repeat, or a new payment with the same trace number.

**Fix.** The feed and the archive mark what was made for a repeat. A reversal or an advice of a decline is sent again under the ID of the next message with its name, if that is so marked and within 180 s, or within a day with a retrieval number.
The edge does so only after the ledger has confirmed that nothing was decided under the quoted ID, and [only if the reversal is like the repeat](iso-late-reversal-of-another-payment.md).

**Test.** `a_late_reversal_of_a_lost_message_gives_back_its_repeat_and_no_later_payment_with_its_name`, and `test_a_late_reversal_finds_the_repeat_of_the_lost_message_that_it_quotes`.

**Cost.** The archive has a new column, and format 4. A repeat that an earlier build decided has no mark, so its late reversal is still refused, unless it quotes the repeat.
