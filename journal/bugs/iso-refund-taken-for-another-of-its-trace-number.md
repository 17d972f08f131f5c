# The reversal of a second refund with one trace number took back the first

Severity: wrong money. Status: fixed.

**How it showed.** Refunds of 10.00 and 20.00 had one trace number, and the second came only as its 0201, which got `94`. Its reversal then took back the first, or its row was `posted_otherwise` and never credited.
A tester who tried to break [an earlier fix](iso-repeat-of-a-refunds-advice.md) found it on real processes. That fix had caused it.

**Cause.** The amount no longer told any two refunds apart, although only an advice can change it.

**Fix.** The search for an original says whether the repeat is that of a request. If it is, an earlier refund of another amount is another refund, in the ledger and in the archive.

**Test.** `the_repeat_of_a_lost_refund_is_not_taken_for_an_earlier_one_of_another_amount`, in `purchase_tests/far_repeats.rs`.

**Cost.** A 0201 whose field 7 is later than that of its own advice, and whose amount differs, is credited beside it, as it was before that fix. That is [an open bug](iso-refund-repeat-after-its-advice.md).

**Limits.** [An 0221 is still taken for the earlier refund's advice](iso-fresh-repeat-with-a-reused-trace-number.md), and so is a request that a repeat with a later time has overtaken.
