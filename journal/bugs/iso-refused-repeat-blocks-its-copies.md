# A repeat that was refused had all its later copies refused for good

Severity: wrong money. Status: fixed.

**How it showed.** An advice without field 37 was lost, and its repeat got `91`. Each repeat with a time over 180 s later got `94`, so the advice was never posted.

**Cause.** [The fix for reused trace numbers](iso-trace-number-used-again-after-three-minutes.md) took the pointer that the first repeat's search had left for a payment.

**Fix.** Within a day, a copy takes the earlier ID if nothing has been decided under that.

**Test.** `a_repeat_that_was_refused_does_not_block_its_other_copies`.
