# A corrected file posted a dismissed row after `archive expire`

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing. Release 0.3 does the same.

**How it showed.** A refund without a step or a reference was `unknown_card`, and was dismissed. The archive was expired, and the card was linked. The file, with one more line, then credited the refund.

**Cause.** The row is named after its file, so `clear` read another key. Only the archive could lead from a card to its dismissals, although the card's shard has each of them whole.

**Fix.** That shard now lists them. Before `clear` sends a row without a step, and before `resolve` posts an unknown card's event, they give the account the card's dismissals for that purchase. The account's shard then doubts the row, which becomes `id_conflict`.

**Tests.** `test_a_row_that_was_dismissed_with_its_card_is_not_posted_from_a_longer_file_after_an_expiry`, and the script `clearing/corrected_file_posts_a_dismissed_row_after_expire.py`.

**Cost.** `clear` makes one more read for each card key, for each card that has a row without a step.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
