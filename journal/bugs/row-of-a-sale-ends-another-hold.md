# A sale's row ended the hold of another purchase with its trace number

Severity: wrong money. Status: fixed.

**How it showed.** A 0200 and an 0100 had one trace number within 180 s. The sale's row closed the hold, whose own row was then `posted_otherwise`. Testers of `clear` and of ISO 8583 found it on real processes, with no fault.

**Cause.** [The fix for rows that name a lost repeat](row-and-completion-with-different-names.md) took a row for one if no 0100 had its fields. That is true of every sale.

**Fix.** It is one only if no 0200 or 0220 has its name either, and the hold has its amount (`note_holds_left` in `clear/matches.rs`).

**Test.** `test_the_row_of_a_sale_leaves_the_hold_of_another_purchase_with_its_trace_number`, in `testing/end_to_end/test_clearing.py`.

**Cost.** [The hold stays](hold-after-a-row-that-may-be-its-own.md) if the row of its lost repeat has a tip. A sale that never arrived, with the amount and the trace number of a hold, has the bytes of that hold's lost repeat, and is still taken for it, as with [other messages of such a terminal](iso-fresh-repeat-with-a-reused-trace-number.md).
