# A hold stayed if its row had named another message of its purchase

Severity: wrong money. Status: fixed.

**How it showed.** An increment or a 0200 overtook its 0100 and was declined. The row that named it was posted, and only then did the 0100 arrive. It held its amount for a week. The purchase was debited once.
A hold or a pending refund also stayed if its completion was declined as `posted_otherwise` or `exceeds_hold` after the row that had named it. A tester's fuzzer showed these on real processes.

**Cause.** `clear` closed the hold that history links to the row, but a hold that has yet to come cannot be closed. And an edge could not tell a completion that a row had named from one that is only like a row.

**Fix.** `clear` also sends the end that a completion leaves for an 0100 which it has overtaken, by the archive's word if that ID is forgotten (`forestall` in `clear/poster.rs`).
Under the sixth rules `find_completion` also says whether a row has named this very message. An edge asked that after either decline, and then ended the hold or the pending refund.
That [gave `94` an effect](iso-94-ends-a-hold.md) and was undone, so the second form [is open](hold-after-a-declined-message-of-its-row.md).

**Test.** `test_the_row_of_an_increment_ends_its_hold` and the test after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** One more request for such a row.
[Some holds still stay](hold-after-a-row-that-may-be-its-own.md).
