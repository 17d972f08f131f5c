# A row that the network corrected was posted again

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** A review of the rules of clearing, which staged each case on real processes of release 0.4.

**How it showed.** In each case the second posting exited with 0, and nothing stayed listed.

| What was done | Paid | Script in `testing/regressions/clearing` |
| --- | --- | --- |
| A row's step was corrected. | 1,400 for 700 | `row_with_a_corrected_step_is_posted_again.py` |
| A conflict was resolved and its step was corrected, in either order. | 2,400 for 1,700 | `resolved_conflict_is_posted_again_under_its_corrected_step.py` |
| Two versions of a conflict both got `--new`. | 2,420 for 1,720 | `two_versions_of_a_conflicting_row_are_both_posted.py` |
| A spreadsheet turned the end of a reference into zeros, in a row without a step. | 1,400 for 700 | `row_whose_reference_was_rounded_is_posted_again.py` |
| A `may_be_captured` row was resolved to a mistyped ID. | 1,420 for 720 | `captured_row_is_resolved_into_an_unknown_purchase.py` |
| A hold's row named the wrong customer, and was corrected. | 700 by each | `row_with_a_corrected_account_is_posted_on_both.py` |

**Cause.** Nothing firm said which payment a row is. References were compared only if a row had no step, a person's word turned that off, and an ID that an account had never had was always taken for an offline sale.

**Fix.** Rules 10 post each reference once, demand a step and a reference, and have a hold's row and a person's choice find their purchase. [One reference is posted once](../decisions/one-reference-is-posted-once.md) has the decision.

**Tests.** The scripts, `a_reference_is_posted_once_whatever_its_step_and_amount_and_whoever_chooses`, and the search in `testing/purchases/src/versions.rs`.
