# The advice of an increment was taken for that of its hold

Severity: wrong money. Status: fixed.

**How it showed.** A declined one ended the whole hold. An approved one got `00` and held nothing, or became a hold that no completion ended.

**Cause.** Both advices quote the first 0100, and the edge could not see what the ledger had under the advice's own name.

**Fix.** `overrule_hold` decides in the ledger: by the increment if that has arrived, and otherwise by the amount that the hold asked for, which the hold now keeps.

**Test.** `every_order::an_increment_with_its_advice_and_its_reversal`; `an_increment_for_as_much_as_its_hold_is_known_by_its_request`.

**Cost.** An 0120 with a name of its own whose amount differs from its 0100's, without `10` in field 39, now counts as an increment. [Some cases remain](iso-advice-with-another-amount.md).

**A bug in the first fix.** A hold in an earlier release's backup does not say what it asked for. If it had been reduced or increased, its 0120 was held on top of it after the restore, or undid the reduction, and the advice of a declined increment got `91`. The ledger now takes the amount from the hold's stored response, and the increment's hold from field 90. The test is `advices_are_matched_to_what_an_earlier_release_decided`.

**Another.** If a hold's partial reversal overtook an advice that changed the hold's amount, the difference was applied to what the reversal had left, so too much or too little was held. The reversal's total now stands. The test is `every_order::a_hold_whose_advice_changes_its_amount_and_which_is_reduced`.
