# A posted row without a step stays listed, and `resolve --new` posts it again

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** The second independent test of the new names for rows without a step. Release 0.3 passes these scripts.

**How it showed.** A row that had been an exception was posted from a changed file. Its old exception stayed open, and resolving that paid it twice.

**Cause.** The row has another name in the changed file. Its posting does not close an exception with the reason `may_be_captured`, one of a second card with
the same reference, or both of those that two versions of the file made.

**Fix.** None has been tried. The new names stay, since the old ones posted an unchanged row twice in plain use. But a row's name still depends on its
neighbours, and mending three such cases caused others, so the rule itself must change.

**Tests.** `found/corrected_file_leaves_may_be_captured_open.py`, `found/posted_reference_stays_listed_on_a_second_card.py`,
`found/row_listed_by_two_versions_is_posted_twice.py` are expected to fail.

**Cost.** None.
