# `resolve --new` posted a row where its own advice could not meet it

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing. Release 0.3 does not have it.

**How it showed.** An 0220 and its row were both `invalid` or `may_be_captured`. The cause passed, and `resolve --new` posted the row under a fresh ID. The 0220's repeat then posted the payment again.

**Cause.** A resolution binds only its own event. So an event whose cause can pass must go under its own ID and step, and the list of such causes had lost these two and `too_old`.

**Fix.** `resolve` asks whether another message about the payment could yet be applied. It cannot for a plain hold, which has no messages, or for a `too_old` purchase that the archive lacks. An ID that is over a week ahead is taken to come from no clock, so that its row can still be posted.

**Tests.** `test_a_row_whose_cause_has_passed_is_posted_where_its_advice_meets_it`, `test_a_row_from_a_fast_clock_waits_for_its_own_id_unless_no_clock_can_have_made_that`, and `clearing/resolve_new_posts_a_row_beside_its_own_advice.py`.

**Cost.** A row whose ID is up to a week ahead cannot be posted before that time.
