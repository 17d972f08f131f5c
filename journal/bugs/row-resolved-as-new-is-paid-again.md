# A row that was posted with `--new` is paid again by its hold's posting

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A row overtook its forced hold, and a person posted the `no_such_hold` with `--new`. The hold and its posting then arrived, and a payment of 700 cost 1,400, with nothing listed. Release 0.4 took 700.

**Cause.** `--new` posts under a fresh ID, and left nothing in the hold's record. The ledger refused it only if that record already had a plain hold or a capture, and so took an empty record for one that no posting could join.

**Fix.** Rule 14, in [the decision](../decisions/a-moved-row-still-counts.md): a row that is posted elsewhere still counts in its own purchase. The posting is declined as `already_posted`, and the hold is an `id_conflict`, as both would be after a row under that ID. The model found the same loss with `--purchase`, in both orders, and the rule ends those too.

**Tests.** `clearing/row_resolved_as_new_is_paid_again_by_its_holds_posting.py` and `both_halves_of_the_rule_about_rows_that_are_posted_elsewhere_are_needed`.

**Cost.** Each new hold, capture and event searches the table of resolutions once more. That was not timed.
