# Three ISO 8583 messages with a zero in them were misread

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** Independent tests of purchases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An 0120 for 0 got `00`, and its hold stayed for a week. It lacked its currency, or had a bad field 39 or 62. | Whatever could not be read as undoing a step was taken for a verification's advice. | Only field 25 or 39 makes it one, or an approval with no ID. Any other is applied, or is an exception. |
| A hold's partial reversal in an increment's step took the whole increment off. | Its billing amount fell by 0, and an advice of 0 is a decline. | It is acknowledged, and nothing is sent, as nothing is to move. |
| A full reversal with zeros or blanks in field 49 was refused, and its debit stayed. | The currency was parsed before it was known not to matter. | Its value is ignored, as the manual says. |

**Rejected.** Lowering the hold by one minor unit in the second case would make a conflict of it, but would move money that the message does not name.

**Wrong at first.** The first fix asked whether field 62 was absent. An independent test of it showed that a verification's advice with zeros there then got `30`, and became an exception
(`purchases/verification_advice_with_an_id_of_zeros_is_refused.py`). Zeros and blanks are now no ID.

**Cost.** None. All three are in the edge, and need no finalizing.

**Test.** One for each in `crates/edge/src/iso8583/tests.rs`. On real processes, in `testing/regressions`: `purchases/advice_for_nothing_without_a_currency_gets_00.py`,
`purchases/small_partial_reversal_takes_a_whole_increment.py` and `purchases/full_reversal_with_an_unfilled_currency_leaves_its_debit.py`.
