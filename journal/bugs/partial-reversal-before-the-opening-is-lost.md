# A partial reversal that overtook its account's opening was lost

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent audit of recorded requests.

**How it showed.** A `reverse_part` leaving 300 was decided as `unknown_account`. The account was opened, the payment of 1,000 came, and all of it stood. A repeat of the reversal got its first answer.

**Cause.** `counts_as_reversal` let only a full reversal count after that outcome.

**Fix.** Under rules 9 such a reversal is stored, and written to the feed, with the account's first cap day. One that has a day counts, in the ledger and in an archive.

| Option | Why not |
| --- | --- |
| Let every stored one count | A payment that stood whole under rules 8 would seem to be 300, and its reversal would give back only that. |
| Answer `nothing_to_reverse` | It needs no mark, but hides a wrong account number, and the documents name `unknown_account`. |

**What release 0.4 left.** One that was decided before finalizing did not count, even if its payment came after that. An independent test showed it.
It could count just when the payment is decided under rules 9. But neither a stored payment nor its record in the feed says which rules decided it, so both would need a mark. That was not built.

We later went through three ways around the mark, by reading the code, and built none.

| Way | Obstacle |
| --- | --- |
| Store a marked copy of the reversal when its payment is decided | A page of the idempotency table rests on the log, which has no request for such a copy. |
| Decide the reversal's repeat afresh under rules 9 | It helps only if a repeat comes, and a retry would lose its first answer. |
| Refuse a payment whose ID has an unmarked partial reversal | Nothing would stand where 300 should, and a late payment's record from the archive does not show such a reversal. |

**Rules 10** take the third way after all, as a decline. A new debit that meets an unmarked partial reversal is `already_reversed`, and an archive's word for a late one says the same. A decline needs no mark, and its sender is told that nothing was approved, so no money is wrong. If the merchant does present the 300, its row posts them.

**Cost.** Such a payment is declined, where 300 of it might have been approved.

**Test.** `a_partial_reversal_that_overtakes_the_opening_counts_unless_earlier_rules_have_decided_it` in `crates/ledger/tests/ledger/mended_rules.rs`. On real processes: `testing/regressions/audit/partial_reversal_before_the_opening_is_lost.py`. For rules 10: `a_new_debit_is_declined_after_a_partial_reversal_that_found_no_account_before_rules_9` and `upgrading/early_partial_reversal_is_lost_across_finalizing.py`.
