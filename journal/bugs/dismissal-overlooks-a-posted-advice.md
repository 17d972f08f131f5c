# An advice that had been posted was dismissed, and its repeats lost their answer

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing. In release 0.3 `resolve` does the same, but the repeats keep their answer.

**How it showed.** An 0220 was `unknown_card`. The card key was changed, an edge linked the card, and the repeat was posted. The exception stayed listed, `resolve --dismiss` said that it had moved no money, and the next repeat got `94`.

**Cause.** The exception has the card's old ID, from which only the number leads to the new one. The edge heeded the dismissal before the ledger could give its first answer.

**Fix.** An edge that finds such a dismissal sends the event for a retry only, so one that has been applied keeps its answer.

That left `resolve` exiting with 0. An edge could leave a forwarding link for every card that it links, but a leaked old key would then find the new cards' numbers. We had also rejected looking for the event on every account, since that is how a mistyped number is corrected too.
But it need prove nothing, as a person can decide. If the key has changed since the exception, `resolve --dismiss` now searches the archive for the event. If it finds it, it names the account, lists the exception as `id_conflict` and exits with 1. A second dismissal stands.
This works whoever has made the link.

**Tests.** `test_an_advice_that_was_posted_keeps_its_answer_although_it_is_dismissed_under_its_cards_old_id`, `clearing/resolve_dismisses_an_advice_that_was_posted.py` and `clearing/dismissal_under_an_old_card_id_overlooks_the_posting.py`.

**Cost.** The repeat of an event that was dismissed with its card takes one more request, which may count in `id_memory_refusals_total`. Dismissing an unknown card's exception takes 15 look-ups in the archive, and if it is from before a change of key, a reading of all changes since.
