# Final rows and resolved rows did not show that they had had no step

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the new rule for rows without a step](../decisions/rows-without-a-step.md). Release 0.3 has the last three too.

**How it showed.**

| What happened | Script in `testing/regressions` |
| --- | --- |
| `resolve` called a row with a step a conflict, since the next step had the same reference. Chosen again, it was posted beside its own advice. | `false_conflict_posts_a_numbered_row_twice.py` |
| A row that a person had given its true hold was posted again by the corrected file. | `corrected_hold_posts_a_resolved_row_again.py` |
| Dismissing a part's copy on another unknown card dropped the part too. | `dismissed_copy_takes_its_original_with_it.py` |
| A final row that `resolve` had posted was posted again with a step. | `row_posted_by_resolve_is_posted_again_with_a_step.py` |
| A final row was `resolved` because another of its amount had been. | `row_is_dropped_for_anothers_resolution.py` |
| A link closed the exception of a refund that had its neighbour's reference. | `linking_a_card_closes_an_unposted_refund.py` |

**Cause.** The rule had exceptions. Most final rows kept the digest of release 0.3, which is also that of a row with the step `P01`, so the shard had to guess which it was. A row lost its name when a person gave it a step. And copies were counted only within a card.
The seeded test never gave a row a step, or corrected its hold.

**Fix.** Every row without a step has a marked digest, and keeps it under any step. The shard doubts a choice against the purchase that it goes to as well, and against its resolutions even where a purchase has no record. A part's copies are counted across cards.

**Tests.** The seeded histories now have steps, wrong holds and shared references, but no copy within a file. Also `the_event_of_every_row_without_a_step_shows_that_it_had_none`, `the_copy_of_a_part_on_another_card_is_another_event`, the last three tests of `testing/end_to_end/test_rows_without_steps.py`, and the scripts.

**Cost.** A final row that is an exception both before and after finalizing is listed twice, as a part is, and `clear` reads the keys of both. A final row with a known reference and another note or retrieval number is an exception, where it was `done_before`.

**Limit,** from reading the code. A final row with a reference, or a row with a step, is one event on any card. So if it is dismissed under one unknown card, and that card is then linked to its account, it is dismissed under the account's other cards too. [A test has since shown that](dismissed-copy-drops-its-original.md), also for a part in two files.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
