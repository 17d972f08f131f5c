# A message did not say which purchase it belonged to

**Cause.** The edge linked a network's messages by trace numbers, times, retrieval numbers and amounts. Each of those can be reused, changed in a repeat, or missing. So every rule for matching had a counterexample, and many fixes caused the next bug: a wider match joined two purchases, and a narrower one posted a purchase twice.

**What holds now.** We stopped guessing, and asked for better input. Every message carries [a life-cycle ID and a step](../../docs/gateways/iso8583.md#the-life-cycle-id), and [the money is a function of the set of events](../../docs/gateways/gateways.md#purchases). What cannot be placed becomes an exception.

## The bugs

- [A 0200 that came during a long run, and was forgotten, was posted again by its row](../bugs/clear-misses-a-forgotten-0200.md)
- [A 0220 that arrives after its clearing row is posted again](../bugs/completion-after-its-clearing-row.md)
- [A 0220 that overruled its 0200 was refused, or could not be reversed](../bugs/iso-0220-and-its-0200.md)
- [A 0220 was posted again if the archive had its row, but not yet the advice that links the two](../bugs/completion-overtakes-its-advice-in-the-archive.md)
- [A 0220 without a retrieval number was posted after a row that had named its late increment](../bugs/completion-after-the-row-of-its-late-increment.md)
- [A busy shard without an archive never took a repeat whose first copy was lost](../bugs/iso-repeat-of-a-lost-advice-is-never-taken.md)
- [A capture was taken again after the `partial` row that had posted it](../bugs/capture-after-its-partial-row.md)
- [A clearing row was taken for another sale with its trace number](../bugs/clear-takes-a-row-for-another-sale-with-its-trace-number.md)
- [A completion left a hold that it did not quote, although it had that hold's retrieval number](../bugs/iso-completion-with-its-holds-retrieval-number.md)
- [A completion left its hold standing if the increment that it quoted was declined, late or forgotten](../bugs/iso-completion-quotes-an-increment.md)
- [A completion that does not quote its hold leaves it standing](../bugs/iso-message-that-quotes-nothing.md)
- [A completion that quoted its 0100 was posted again after a row with its own name](../bugs/completion-after-a-row-with-its-own-name.md)
- [A completion that quotes a lost increment leaves the hold standing](../bugs/iso-completion-quotes-a-lost-increment.md)
- [A completion was refused for good on an account with over 262,144 holds and rows](../bugs/iso-completion-on-an-account-with-many-changes.md)
- [A completion with the network's approval code left its hold standing](../bugs/iso-completion-with-the-networks-approval-code.md)
- [A final row left its hold if a capture had come before it](../bugs/final-row-leaves-its-hold.md)
- [A fresh repeat was approved as a purchase of hours before, with only its trace number in common](../bugs/iso-trace-number-used-again-after-three-minutes.md)
- [A hold stayed if its row had named another message of its purchase](../bugs/hold-after-the-row-of-its-increment.md)
- [A hold stays if its row may be another purchase's, or one shipment's](../bugs/hold-after-a-row-that-may-be-its-own.md)
- [A hold stays if the message that its row has named comes later and is declined](../bugs/hold-after-a-declined-message-of-its-row.md)
- [A hold that an increment's advice had placed was doubled after an upgrade, or could not be placed again](../bugs/iso-hold-placed-by-an-increments-advice.md)
- [A hold's advice held nothing, if its increment's advice was reversed and the hold's ID was forgotten](../bugs/iso-late-advice-of-a-vacated-hold.md)
- [A hold's advice with another amount is taken for a lost increment's](../bugs/iso-advice-with-another-amount.md)
- [A hold's partial reversal released the fee, and did not count an increment that it overtook](../bugs/iso-partial-reversal-of-a-hold.md)
- [A large file had the completions of unrelated holds refused](../bugs/large-file-refuses-unrelated-completions.md)
- [A late original and its repeat both moved money, if the repeat had been refused at first](../bugs/iso-late-original-beside-a-refused-repeat.md)
- [A late reversal did not find the increment behind the advice that it quoted](../bugs/iso-advice-of-an-increment-in-the-archive.md)
- [A late reversal of a lost payment gave back another one with its trace number](../bugs/iso-late-reversal-of-another-payment.md)
- [A late reversal was refused for good if its payment had arrived as a repeat with a new time](../bugs/iso-late-reversal-after-a-repeat.md)
- [A partial reversal that came first was lost, and one without field 28 gave the fee back](../bugs/early-partial-reversal.md)
- [A partial reversal that overtook both its hold and an increment left the increment held](../bugs/iso-partial-reversal-overtakes-hold-and-increment.md)
- [A partial reversal that overtook two increments left them held](../bugs/iso-partial-reversal-overtakes-two-increments.md)
- [A plain posting repeated what a 0200 or a 0220 had posted](../bugs/posting-repeats-a-message.md)
- [A posting for a hold from the future was posted again by its row](../bugs/posting-for-a-hold-from-the-future.md)
- [A purchase that a 0200 or 0220 had posted was posted again by its clearing row](../bugs/clear-posts-a-completed-purchase.md)
- [A purchase was posted again if its 0220 fell into a gap of the archive](../bugs/clear-across-a-gap-in-the-archive.md)
- [A purchase was posted again if its row was forgotten, and older than the archive](../bugs/iso-posting-after-a-row-older-than-the-archive.md)
- [A purchase was posted twice if its row and its 0220 had different names of one authorization](../bugs/row-and-completion-with-different-names.md)
- [A purchase with an increment was posted twice, although it had one retrieval number](../bugs/row-names-a-lost-increment.md)
- [A refund is credited by its row and by its 0220, if that quotes the purchase](../bugs/refund-advice-that-quotes-its-purchase.md)
- [A refund that the network declined stayed credited](../bugs/iso-refund-stays-credited.md)
- [A repeat that was refused had all its later copies refused for good](../bugs/iso-refused-repeat-blocks-its-copies.md)
- [A repeat was approved as an earlier purchase with its trace number](../bugs/iso-trace-number-used-again-within-a-day.md)
- [A repeat was debited again although the ledger had kept its original's name](../bugs/iso-repeat-older-than-its-archive.md)
- [A repeat whose field 7 was over a day after its forgotten original's was a new payment](../bugs/iso-repeat-over-a-day-late.md)
- [A repeat with a new field 7 debited twice](../bugs/iso-repeat-with-a-new-time.md)
- [A repeat with a new field 7 debited twice if it was over 180 s late, or its original was forgotten](../bugs/iso-repeat-far-from-its-original.md)
- [A repeat with a new time can be debited again where nothing has a record of its original](../bugs/iso-repeat-held-up-without-an-archive.md)
- [A repeat with a new time that quoted its open hold was posted after a row whose name was dropped](../bugs/repeat-quotes-its-hold-after-its-rows-name-is-dropped.md)
- [A repeat with a new time was posted after the row of its lost original](../bugs/iso-repeat-with-a-new-time-after-its-row.md)
- [A resolved reversal hid another terminal's reversal](../bugs/reversals-without-ids-are-taken-for-copies.md)
- [A row of over half a year ago named an authorization in the future](../bugs/clear-dates-an-old-authorization-in-the-future.md)
- [A row that quoted another copy of its message was posted again](../bugs/clear-posts-a-row-that-quotes-another-copy.md)
- [A row was posted after a completion that had quoted a lost copy of an increment or advice](../bugs/row-misses-a-quote-of-a-lost-copy.md)
- [A row was posted again if its posting was older than the history that `clear` had](../bugs/clear-misses-a-posting-from-before-history.md)
- [A row was posted beside a 0220 that had only its retrieval number](../bugs/clear-misses-a-completion-that-quotes-nothing.md)
- [A row was posted beside the 0220 that had overtaken its hold](../bugs/iso-row-of-a-hold-that-its-completion-overtook.md)
- [A sale was declined for the row of a hold with its trace number](../bugs/sale-taken-for-the-row-of-a-hold.md)
- [A sale's row ended the hold of another purchase with its trace number](../bugs/row-of-a-sale-ends-another-hold.md)
- [A second advice without an ID or a time of sending was never listed](../bugs/advices-without-a-time-are-taken-for-copies.md)
- [An 0120 that got `12` or `94` had placed a hold](../bugs/iso-refused-advice-holds-money.md)
- [An 0121 with the trace number of a completed advice was held twice](../bugs/iso-advice-with-a-reused-trace-number-is-held-twice.md)
- [An 0220 with its hold's retrieval number was posted beside a row that the ledger had forgotten](../bugs/iso-completion-after-its-forgotten-row.md)
- [An ISO 8583 message that got `94` ended a hold](../bugs/iso-94-ends-a-hold.md)
- [An authorization that came after its completion held the money again](../bugs/iso-hold-after-its-completion.md)
- [An event or a capture with a young ID was `too_old`](../bugs/young-purchase-is-too-old.md)
- [An offline sale ends the hold of another purchase with its retrieval number](../bugs/iso-retrieval-number-used-again.md)
- [An offline sale got `94` for the row of another purchase](../bugs/iso-sale-taken-for-any-row-of-its-second.md)
- [Four kinds of repeat with a new time were still posted after the row of their lost original](../bugs/iso-repeat-after-its-row-in-part-or-late.md)
- [Messages that quoted an 0120 missed its hold](../bugs/iso-quoted-0120.md)
- [One posting was taken for several clearing rows](../bugs/clear-takes-one-posting-for-two-rows.md)
- [Partial reversals that were settled with an archive left another amount](../bugs/iso-late-partial-reversals.md)
- [Purchases that share both a trace number and a retrieval number are taken for one after a lost message](../bugs/iso-constant-trace-number.md)
- [Purchases that shared a retrieval number ended and declined each other](../bugs/iso-constant-retrieval-number.md)
- [The advice of a lost increment is a hold of its own, if it quotes nothing](../bugs/iso-increment-advice-that-quotes-nothing.md)
- [The advice of a lost increment is taken for its hold's, if it has the hold's amount](../bugs/iso-advice-with-the-amount-of-its-hold.md)
- [The advice of an increment was taken for that of its hold](../bugs/iso-advice-of-an-increment.md)
- [The repeat of a lost completion replaced a sale from before its hold](../bugs/iso-repeat-taken-for-a-sale-before-its-hold.md)
- [The repeat of a lost message is taken for an earlier one with its trace number](../bugs/iso-fresh-repeat-with-a-reused-trace-number.md)
- [The repeat of a lost refund is credited beside its advice, if that has another amount and comes first](../bugs/iso-refund-repeat-after-its-advice.md)
- [The repeat of a lost sale was refused for any old row of its amount](../bugs/iso-repeat-taken-for-any-row-of-its-amount.md)
- [The repeat of a refund's advice credited the refund again, if it had another amount](../bugs/iso-repeat-of-a-refunds-advice.md)
- [The repeat of a verification, or of a hold's reversal, got 94](../bugs/iso-harmless-repeat-refused.md)
- [The reversal of a lost payment gives back the repeat of another with its trace number](../bugs/iso-reversal-of-a-lost-namesake.md)
- [The reversal of a second refund with one trace number took back the first](../bugs/iso-refund-taken-for-another-of-its-trace-number.md)
- [The row of a late hold was taken for a sale with its trace number](../bugs/row-of-a-late-hold-taken-for-a-sale.md)
- [The second of two equal refunds of a purchase got `94` after the first one's row](../bugs/second-equal-refund-is-refused.md)
- [The second shipment of an order was declined, and so was its row](../bugs/split-shipment-is-never-posted.md)
- [Three errors of a network that no ledger can see](../bugs/what-only-the-network-can-tell.md)
- [What needed half a year of a large archive was refused every time](../bugs/iso-half-a-year-of-a-large-archive.md)
- [What needs half a year of a large archive is refused at its first tries](../bugs/iso-first-tries-on-a-large-archive.md)
- [Without an archive, a repeat was judged by its age as soon as the shard had forgotten anything](../bugs/iso-repeat-held-up-with-its-name-forgotten.md)
- [Without an archive, a repeat with a new time that is held up is posted after a row whose name is dropped](../bugs/iso-repeat-after-its-forgotten-row.md)
- [Without an archive, a repeat with a new time was posted after a row that was forgotten](../bugs/iso-fresh-repeat-after-its-forgotten-row.md)
- [Without an archive, completions of open holds are refused just after a large file](../bugs/completion-is-refused-just-after-a-large-file.md)
- [Without an archive, the second repeat with a new time was posted after a row that was forgotten](../bugs/iso-second-repeat-after-its-forgotten-row.md)
- [Without an archive, two kinds of posting were taken as soon as their row was forgotten](../bugs/iso-posting-after-its-forgotten-row-without-an-archive.md)
- [Without history, the refund of an open purchase was credited by two files](../bugs/clear-credits-a-refund-of-an-open-purchase-again.md)
- [Without history, the second refund of an open purchase was left in doubt](../bugs/clear-leaves-a-second-refund-in-doubt.md)
