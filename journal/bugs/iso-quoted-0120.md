# Messages that quoted an 0120 missed its hold

Severity: wrong money. Status: fixed.

**How it showed.** A completion that quoted an 0120 with a name of its own left the purchase both debited and held, and a reversal got `25`. An 0120 that quoted a refund's 0100 noted the refund twice, and its decline cancelled nothing.

**Cause.** The hold had the name of the 0100, and nothing was kept under that of the advice.

**Fix.** A hold or pending refund keeps its advice's name as an alias for as long as it is open. What came earlier under that name is applied when the advice arrives.

**Test.** `every_order::a_hold_with_an_advice_of_its_own_name_which_later_messages_quote` and `a_refund_with_its_advices_and_its_reversal`; `a_hold_knows_its_advice_after_a_restart_and_when_all_names_are_forgotten`.

**Cost.** Such an advice takes two requests. Each hold takes 40 more bytes of memory, for which it is not charged, and about six more in a checkpoint.
