# Equal rows without a step on several cards were renumbered, and one was posted wrongly

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** The second independent test of the new names for rows without a step. Release 0.3 passes these scripts.

**How it showed.** Equal `partial` rows were on an unknown card and a linked one. After the unknown number was corrected, the unchanged row was posted again.
And of two equal refunds that had been dismissed as unknown cards, one was credited once both cards were linked to one account.

**Cause.** `Names::name` numbered equal `partial` rows by the order of their cards, and equal final rows by account. A correction or a link changed those
numbers but not the file's name, so one row took the identity of another.

**Fix.** [A row's identity comes from its file alone](../decisions/rows-without-a-step.md). Links have no part in it. Where only their cards tell two rows apart, the cards are part of the name, so correcting one renames the hold's rows, and they are left to a person.

**Tests.** `no_history_of_files_links_and_choices_posts_a_payment_twice_or_loses_it`, and the scripts `clearing/corrected_card_posts_its_neighbour_twice.py` and `clearing/linking_cards_credits_a_dismissed_refund.py`.

**Cost.** After such a correction the row that was posted is `id_conflict`, where release 0.3 said `done_before`. Before finalizing, rows have that release's digests, and equal ones are still counted by account.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
