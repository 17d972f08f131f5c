# A repeat with a new time was posted after the row of its lost original

Severity: wrong money. Status: fixed.

**How it showed.** The 0220 of an offline sale or a refund was lost, and its clearing row was posted. Its repeat then came with a new field 7, and was posted too. A model of a card network found it.

**Cause.** The ledger had no original to match the repeat to, and knew the row only under the original's time.

**Fix.** A repeat gets `94` if a remembered row has its amount, and its name with an earlier time. At first that missed an 0201 with a current time, which takes a shorter way.

**Test.** `test_a_repeat_with_a_new_time_is_not_posted_after_the_row_of_its_lost_original` and `test_the_fresh_repeat_of_a_lost_sale_is_not_debited_after_its_row`.

**Cost.** The repeat of another purchase with that trace number and amount gets `94` too, and moves its money only with its own row. [Four more cases](iso-repeat-after-its-row-in-part-or-late.md) were fixed later.
