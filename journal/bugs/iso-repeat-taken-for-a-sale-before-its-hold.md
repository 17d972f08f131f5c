# The repeat of a lost completion replaced a sale from before its hold

Severity: wrong money. Status: fixed.

**How it showed.** A terminal used the trace number of a 0200 again, for the 0220 of a later hold, with the same field 37 or within 180 s. The 0220 was lost. Its 0221 was taken for the advice of the 0200, so the card paid for only one of the two.
The developer of the edge found it with a survey of [purchases that share those numbers](iso-constant-trace-number.md).

**Cause.** An advice may change the amount of its request, so nothing but the name and the retrieval number was compared.

**Fix.** A message that quotes a hold is no copy of one whose field 7 is before that hold's, unless that one has quoted it too. The ledger, under the sixth rules, and the archive both go by this.

**Test.** `the_repeat_of_a_lost_completion_is_not_taken_for_a_sale_from_before_its_hold`.
