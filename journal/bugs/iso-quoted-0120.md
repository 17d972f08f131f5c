# Messages that quoted an 0120 missed its hold

Severity: wrong money. Status: fixed.

**How it showed.** A completion that quoted an 0120 with a name of its own left the purchase both debited and held, and a reversal got `25`. An 0120 that quoted a refund's 0100 noted the refund twice, and its decline cancelled nothing.

**Cause.** The hold had the name of the 0100, and nothing was kept under that of the advice.

**Fix.** A hold or pending refund keeps its advice's name as an alias for as long as it is open. What came earlier under that name is applied when the advice arrives.

**Test.** `every_order::a_hold_with_an_advice_of_its_own_name_which_later_messages_quote` and `a_refund_with_its_advices_and_its_reversal`; `a_hold_knows_its_advice_after_a_restart_and_when_all_names_are_forgotten`.

**Cost.** Such an advice takes two requests. Each hold takes 40 more bytes of memory, for which it is not charged, and about six more in a checkpoint.

**Its siblings.** A reversal that quoted an 0120 which itself quoted an increment got `25`, and an 0220 that quoted an increment or its advice left the first hold standing. The ledger now notes which increase such an advice stands for, and a completion ends the hold that its quoted increment added to, with one more request. The tests are `an_increment_with_an_advice_that_quotes_it_and_a_reversal_of_each` and `a_completion_that_quotes_an_increment_or_its_advice`.

**A bug in the first fix.** The alias stood for one time only. If the advice's repeat had a new time and came between its two requests, at another edge or after a failure, it was taken for an increment and held twice. A completion that quoted the other copy missed the hold. An alias now keeps the time apart, and matches within 180 s. The test is `an_advice_with_a_name_of_its_own_is_one_advice_under_all_its_times`.
