# A 0220 was posted again if the archive had its row, but not yet the advice that links the two

Severity: wrong money. Status: fixed.

**How it showed.** CI found it on a busy machine: `test_a_completion_is_not_posted_after_a_row_with_another_name_of_its_authorization` credited a refund twice. A row named an 0120 that had yet to come, and the ledger forgot
the row. The 0120 then came, and just after it an 0220 that quoted the 0100. Purchases were debited twice in the same way, also if the row named the 0100 and the 0220 quoted the advice.

**Cause.** The ledger took an archive's word that it has no row as soon as the archive reached past the row's time. But only the advice tells the archive that the row and the completion are of one purchase, and the archive is a second
or two behind. On an idle machine the test was over before the archive had the row, so the 0220 waited for a file that had both.

**Fix.** Under the sixth rules, an advice or an increment dates the rows that may be of its purchase from its own time (`renew_rows_linked_by`). That holds for remembered rows, which may be forgotten before the archive catches up, for
the names of forgotten rows, and for the account's time of its latest forgotten row, unless the open hold shows that it has had no row. The 0220 then gets `91` until the archive has the link.

**Test.** `test_a_completion_waits_for_an_archive_that_has_its_row_but_not_the_advice_that_links_them` in `testing/end_to_end/test_clearing.py` runs the archiver by hand. Five of its eight cases failed without the fix.

**Cost.** Such a row is remembered for a week from the advice. On a card that has forgotten a row since a minute before the hold, an advice or an increment of a hold that is missing, has ended or is partly posted counts as a newly forgotten row.
Completions of that card which find no untouched hold, and are named before it or within a minute after it, then need the archive, and get `94` without one. This was not timed.

**What failed.** At first the advice renewed only names that the shard still had. A tester of the fix showed the double debit on real processes once the row's name had been dropped, after 16,384 others. A name that may have been dropped
now counts too, unless the open hold shows that no such row was forgotten. `test_a_completion_waits_for_the_advice_that_links_it_to_a_row_whose_name_is_dropped` tests that.
