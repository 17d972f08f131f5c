# The repeat of a verification, or of a hold's reversal, got 94

Severity: wrong answer. Status: fixed.

**How it showed.** It had a new time over 180 s later, and no field 37.

**Cause.** Those are carried out when their originals cannot be found, but not after the new refusal as `id_conflict`.

**Fix.** They are carried out then too.

**Test.** `the_repeat_of_a_holds_reversal_or_of_a_verification_may_be_any_time_later`.
