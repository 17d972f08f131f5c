# A posted row without a step stayed listed, and `resolve --new` posted it again

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** The second independent test of the new names for rows without a step. Release 0.3 passes these scripts.

**How it showed.** A row that had been an exception was posted from a changed file. Its old exception stayed open, and resolving that paid it twice.

**Cause.** The row has another name in the changed file. The shard never doubted a person's choice, so all rested on the list's guess of which posting closes which exception. That guess missed three cases, and could also close
the exception of a true second shipment.

**Fix.** [The guess is gone, and the shard doubts `resolve` as it does `clear`](../decisions/rows-without-a-step.md). The command says whether the row was listed as `id_conflict`. If it was not, and is one now, the shard declines it, and `resolve` lists it anew.
That also covers a row with a step whose corrected version has been posted.

**Tests.** `no_history_of_files_links_and_choices_posts_a_payment_twice_or_loses_it`, `test_a_listed_row_that_another_file_may_have_posted_is_resolved_only_by_one_who_knows_that`, and the scripts
`clearing/corrected_file_leaves_may_be_captured_open.py`, `clearing/posted_reference_stays_listed_on_a_second_card.py` and `clearing/row_listed_by_two_versions_is_posted_twice.py`.

**Cost.** The exception of a row without a reference stays listed after a file with other rows has posted its like, and a person must dismiss it. The command has one more byte.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
