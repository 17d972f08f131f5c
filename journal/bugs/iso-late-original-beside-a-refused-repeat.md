# A late original and its repeat both moved money, if the repeat had been refused at first

Severity: wrong money. Status: fixed.

**How it showed.** A repeat with a new time overtook its original, found none, and was then refused with `91`. The original came, and was carried out with the archive's word. The repeat was sent again as it was, and was carried out too.

**Cause.** The repeat's search leaves a pointer that gives it its own ID for good. That is not in the feed, and a late request heeded only the archive.

**Fix.** A late request is refused if the table has such a pointer.

**Test.** `a_late_original_is_not_carried_out_beside_a_repeat_that_is_yet_to_be`.
