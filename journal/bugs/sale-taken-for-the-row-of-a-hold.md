# A sale was declined for the row of a hold with its trace number

Severity: wrong money. Status: fixed.

**How it showed.** An 0100 had its row. An 0220 that quoted nothing had its trace number, 40 s later, and got `94`, even with another retrieval number. Without one, its own row was declined too, and it was never debited.
A tester who tried to break [an earlier fix](row-and-completion-with-different-names.md) found it on real processes. That fix had caused it.

**Cause.** A row also goes by the name of a 0200 with its fields, and that was compared with the sale's although the row had found an 0100.

**Fix.** A message that quotes nothing is not taken for a copy of what a row has named, if that row has found its hold.

**Test.** `test_a_sale_is_not_taken_for_the_row_of_a_hold_with_its_trace_number` in `testing/end_to_end/test_clearing.py`.

**Cost.** A completion that [quotes nothing](iso-message-that-quotes-nothing.md), and shares only its trace number with its hold, is posted after its row, as it was before that fix.
