# A row whose type was corrected after a person had posted it went unnoticed

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing left it as a lead, which we then staged.

**How it showed.** A sale's row came as a refund, and a person credited it. The corrected row, with the same reference, was `posted_before` with exit code 0. The wrong credit stayed, and nothing told of it.

**Cause.** An earlier fix had a resolved row of the other direction cast no doubt, whatever its reference.

**Fix.** It casts doubt if both have the same reference, so the corrected row is `id_conflict`. A person must still take the wrong credit back.

**Tests.** `test_a_row_whose_type_is_corrected_after_a_person_posted_it_is_listed_and_then_meets_its_advice`.

**Cost.** A true refund that has both its sale's ID and its reference makes an exception of the sale's row too.
