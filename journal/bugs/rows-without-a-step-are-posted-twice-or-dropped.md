# Rows without a step were posted twice, or dropped

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** Independent tests of clearing, and of the limits that [an earlier fix](edited-row-without-a-step-is-posted-again.md) had left.

**How it showed.** `clear` exited with 0 each time, and no exception was open.

- An unchanged `partial` row was posted again once its file also had the final row: 300 for 200.
- A row whose amount or type was corrected was posted again, although it kept its reference.
- A second equal refund in one file was `done_before`. So was a second equal shipment on the account's other card, or in the next day's file.

**Cause.** Such a row was named by a sum over its neighbours, a bit for a final row, and an ordinal within its card's rows. The ledger had a list of resemblances, and posted whatever was not on it.

**The missing rule.** A row's identity comes from the row alone, and doubt is an exception.

**Fix.** Under rules 9, half of the digest is the row's name: its reference, or else its file. The other half is its content, and its number among its account's identical rows. The ledger posts it beside another row only if each has a
reference of its own, or one file has both (`cards/src/doubt.rs`). It asks the same of the rows that a person has resolved. A person's own choice is not doubted.

The row also brings the digest that 0.3 gave it, and the ledger keeps that. So rows that 0.3 posted or resolved are still known, their open exceptions close, and an old `clear` repeats and does not post.

A final `purchase` row says that no other follows, so its equal in another file is a copy, with or without a reference. A refund cannot say that, and is treated as a `partial` row is.

| Option | Why not |
| --- | --- |
| Mend the bit for the final row | It leaves the other four. |
| Fit the reference into the old digest, and need no new rules | Only 25 bits are free, so among hundreds of millions of rows some would be dropped. |
| Have `clear` choose the old or the new digest by the archive | The archive may lag, or have expired. |
| Use new digests only for holds placed after finalizing | The bugs would stay for weeks, and each shard would need another time of upgrade. |
| Keep the old event, and store the name beside it | An exception would equal the row that it conflicts with, and so would seem closed. |
| Require a step or a reference | It breaks documented files. |

**Before finalizing,** `clear` sends the old digests. It keeps the rows of one file apart, and sends a part with the bit under which the archive has its group. That mends the first symptom and those within one file. A corrected
row, and an equal row of another file, need rules 9.

**Cost.** Poor files make more exceptions. A `partial` or `refund` row without a reference is one if its hold has a row from any other file, even a corrected copy of the same file. The promise that such a row is `done_before` conflicts with
the promise that exit code 0 means every row is posted, and the second wins. A row that equals one which 0.3 has posted is taken for that one, as that release kept nothing of its file. A row that is an exception both before and after finalizing may be listed twice. `clear` now keeps some memory for final rows without a step too, and looks their cards up twice.

**Test.** The model's stories of rows without a step, the tests of `clear/names.rs`, and `testing/end_to_end/test_rows_without_steps.py`. On real processes, in `testing/regressions`: `known/corrected_row_without_a_step_is_posted_twice.py`, and
in `purchases/` the scripts `unchanged_partial_row_is_posted_again_beside_its_final_row.py`, `second_equal_refund_or_charge_is_dropped_as_done_before.py` and `shipments_on_two_cards_of_one_account_are_taken_for_one.py`.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
