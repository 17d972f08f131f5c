# A row of over half a year ago named an authorization in the future

Severity: wrong money. Status: fixed.

**How it showed.** It was found by reading. Such a row matched nothing in history, so it would be posted although its 0200 or 0220 had been.

**Cause.** `sent_at` has no year, and got the nearest, as a live message does.

**Fix.** It gets the year that makes it from two days ahead to 360 days old.

**Test.** `an_authorization_of_over_half_a_year_ago_is_not_taken_for_one_that_is_yet_to_come`, in `clear/rows.rs`.

**Cost.** None. The file cannot say that an authorization is older still.
