# A hold stays if its row may be another purchase's, or one shipment's

**Closed on 2027-01-08** by [clearing by events](../decisions/clearing-by-events.md). The test is `test_a_purchase_stands_at_its_rows_amount_and_holds_nothing_in_any_order`. What follows describes the old design.

Severity: wrong money. Status: closed.

**How it shows.** The purchase is debited once, and its hold stays until it expires. Testers of `clear` found both forms on real processes.

- A row names a lost increment, or a lost repeat of the 0100 and has another amount. A 0220 that follows is only like that row, and gets `94`.
- A 0200 captures a part of its hold, and the `purchase` row names that 0200. A row that names the 0100 does end the hold.

**Proof.** In the first form a terminal may have used its retrieval or trace number again, for a purchase whose 0100 was lost. The ledger and the archive then have the same bytes, and the hold must stay for its own row.
In the second, another shipment may follow, with a 0200 that needs the hold. Nothing up to the row differs.

**What was tried.** Ending the hold in the second form [kept second shipments from being posted](split-shipment-is-never-posted.md), and was undone. So was [ending it for a lost repeat of any amount](row-of-a-sale-ends-another-hold.md).
[It is fixed](hold-after-the-row-of-its-increment.md) where a message that has arrived links the row to the hold. By reading, that fix needs the message to come before `clear` looks the row up, or to be [an advice that gets `00`](hold-after-a-declined-message-of-its-row.md), and `--archive` once the 0100's ID is forgotten.

**Test.** `test_a_completion_ends_its_hold_after_the_row_of_its_lost_increment` and the second case of `test_a_final_row_ends_its_hold_although_a_capture_has_posted_it`, in `testing/end_to_end/test_clearing.py`, are expected to fail.
