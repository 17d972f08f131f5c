# A lookup said `reversed` of money that stood

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the clients: `lookup_says_reversed_of_money_that_stands.py` and `python_calls_a_partly_reversed_purchase_reversed.py`, in `testing/regressions`.

**How it showed.** An edge said that a hold was given back in full while its capture of 900 stayed debited, and likewise of a reversed sale that its row had then posted. Python said so even after a partial reversal.

**Cause.** Both went by the kind of the reversal and not by the money, and Python had an older copy of the rule.

**Fix.** `History::is_reversed` also demands that the changes under that ID, with the captures that name it, leave nothing posted or held. Python asks it.

**Rejected.** Listing the cases, of which purchases have many more.

**Test.** `test_nothing_counts_as_reversed_while_some_of_its_money_stands`, in `testing/end_to_end/test_archive.py`.

**Cost.** None.
