# `exceptions --unconfirmed` listed postings that had been given back

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

An independent test of clearing found it (`testing/regressions/purchases/unconfirmed_list_misses_plain_requests.py`). A sale that a plain `reverse` had undone was listed, and a plain authorization that an event had reversed was
listed as a refund.

**Cause.** The ledger counts a plain authorization or reversal as an event of `P01`. The list summed only the changes that were sent as events.

**Fix.** The list asks `Event::of_plain`, as the ledger does.

**Test.** `test_plain_requests_count_in_the_list_of_unconfirmed_postings`.
