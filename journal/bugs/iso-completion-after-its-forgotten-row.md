# An 0220 with its hold's retrieval number was posted beside a row that the ledger had forgotten

Severity: wrong money. Status: fixed.

**How it showed.** A row posted a hold, and the ledger forgot it. An 0220 that quoted nothing, and had the hold's fields 37 and 42, was then posted too.

**Cause.** Only a posting whose name was older than a forgotten row was looked up, and the archive did not compare retrieval numbers.

**Fix.** An edge says if it has an archive. Such an 0220 is then looked up on an account that has forgotten a row in the last half year, and gets `94` if a row has posted its hold.
Without an archive it gets `94` if it has field 38 or `06` in field 25, and no open hold. [Any other](iso-message-that-quotes-nothing.md) may be an offline sale, and is posted.

**Test.** `a_completion_whose_row_may_be_forgotten_is_left_to_an_archive`, and `test_the_archive_knows_a_forgotten_row_by_its_holds_retrieval_number_or_as_that_of_a_repeats_lost_original`.

**Cost.** On most cards an offline sale with field 37 now reads up to half a year of the archive, and gets `91` while that is behind or takes over 3 s. That was not timed. One that gets `94` moves its money only with its own row.
