# An advice that had been posted was dismissed, and its repeats lost their answer

Severity: wrong answer. Status: fixed in part. Date: 2027-01-09.

**Who found it.** An independent test of clearing. In release 0.3 `resolve` does the same, but the repeats keep their answer.

**How it showed.** An 0220 was `unknown_card`. The card key was changed, an edge linked the card, and the repeat was posted. The exception stayed listed, `resolve --dismiss` said that it had moved no money, and the next repeat got `94`.

**Cause.** The exception has the card's old ID, from which only the number leads to the new one. The edge heeded the dismissal before the ledger could give its first answer.

**Fix.** An edge that finds such a dismissal sends the event for a retry only, so one that has been applied keeps its answer.

**What remains.** `resolve` still exits with 0 there, and no money moves. `card link` gives the exception its account, as it reads the archive's exceptions. An edge could leave a forwarding link for every card that it links, but a leaked old key would then find the new cards' numbers,
which a change of key is there to prevent. Finding the event on some account would prove nothing, since that is also how a mistyped number is corrected. Neither was built.

**Tests.** `test_an_advice_that_was_posted_keeps_its_answer_although_it_is_dismissed_under_its_cards_old_id` and `found/resolve_dismisses_an_advice_that_was_posted.py`. `found/dismissal_under_an_old_card_id_overlooks_the_posting.py` is expected to fail.

**Cost.** The repeat of an event that was dismissed with its card takes one more request, which may count in `id_memory_refusals_total`.
