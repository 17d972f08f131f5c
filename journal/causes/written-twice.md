# One rule about money was worked out in two places

**Cause.** The edge, the archive, the Python package and the settlement query each worked out again what the ledger had decided, from records that lacked a fact. Within the ledger, plain requests and events had rules of their own for the same money.

**What holds now.** The feed carries the missing facts, and the copies were mended one by one. [The settlement query](../../docs/operating/archive.md#queries) fails where it cannot know. It is still a second copy of some rules.

## The bugs

- [A hold that had found no room was taken for a reversed capture, and the other way round](../bugs/reversed-captures-were-guessed-from-the-hold.md)
- [A late retry with another lifetime or profile got ok](../bugs/late-retry-with-other-terms.md)
- [A late reversal left the daily cap used up](../bugs/late-reversal-leaves-the-daily-cap-used.md)
- [A late reversal named an amount, and its retry named none](../bugs/late-reversal-names-another-amount-to-its-retry.md)
- [A lookup denied the reversal of a hold whose increase had been reversed](../bugs/lookup-denies-the-reversal-of-an-increased-hold.md)
- [A lookup said `reversed` of money that stood](../bugs/lookup-says-reversed-of-money-that-stands.md)
- [A partial approval of nothing debited the cardholder](../bugs/partial-approval-of-nothing-debits-the-cardholder.md)
- [A partial reversal in an increment's step took the whole increment off the hold](../bugs/partial-reversal-in-an-increments-step.md)
- [A partial reversal that overtook its account's opening was lost](../bugs/partial-reversal-before-the-opening-is-lost.md)
- [A payment that was decided as `unknown_card` was approved when it was retried](../bugs/unknown-card-was-decided.md)
- [A purchase took more off the daily count than it had added](../bugs/daily-cap-gives-back-more-than-it-counted.md)
- [A reversed capture still counted toward its hold's total](../bugs/reversed-capture-still-counts-against-its-hold.md)
- [A verification passed an account on which every payment was declined](../bugs/verification-passes-an-account-that-can-pay-nothing.md)
- [After an expiry, a reversal was listed as an unconfirmed refund](../bugs/expiry-makes-an-unconfirmed-refund.md)
- [An 0120 for 0 got `00` and left its hold](../bugs/advice-for-nothing-leaves-its-hold.md)
- [An advice moved nothing after the edge had declined a partial approval of nothing](../bugs/advice-after-a-partial-approval-of-nothing.md)
- [Plain requests beside events left a wrong hold, or voided a refund](../bugs/plain-requests-beside-events-leave-a-wrong-hold.md)
- [Python said that a reversed refund stood](../bugs/python-misses-a-reversed-refund.md)
- [Responses said that something was done which was not](../bugs/iso-wrong-responses.md)
- [The documented settlement query gave wrong money](../bugs/settlement-query-loses-the-merchant.md)
- [The ledger and the archive gave one retry different answers](../bugs/ledger-and-archive-answer-one-retry-differently.md)
- [The settlement query gave wrong sums without a word](../bugs/settlement-query-gives-wrong-sums.md)
- [The settlement query paid a sale to its reversal's merchant](../bugs/settlement-query-takes-a-reversals-merchant.md)
- [The settlement query showed sums after one of its checks had failed](../bugs/settlement-query-shows-sums-after-an-error.md)
- [The settlement query took a lowered hold's merchant, and lost a declined payment's](../bugs/settlement-query-misjudges-two-kinds-of-message.md)
- [The settlement query took an account's currency from a reversal](../bugs/settlement-query-takes-a-reversals-currency.md)
- [The settlement query trusted incomplete files, and missed a currency that was set later](../bugs/settlement-query-trusts-incomplete-files.md)
- [`exceptions --unconfirmed` listed postings that had been given back](../bugs/unconfirmed-list-misses-plain-requests.md)
