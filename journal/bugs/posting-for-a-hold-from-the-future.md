# A posting for a hold from the future was posted again by its row

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of purchases.

**How it showed.** A posting of 420 named a hold whose ID was over 60 s ahead. The hold's row later took another 420, and `clear` exited with 0.

**Cause.** The ledger can keep nothing under such an ID, so it left no note there, and posted all the same. It later took the empty record for the whole.

**Fix.** Under rules 9 that posting is `invalid`, as a request with such an ID of its own is. It can be sent again once the ID is timely, and otherwise its row posts it.

**Rejected.** Keeping the note would let any gateway take memory until a time of its choice.

**Cost.** A posting that names a made-up hold, such as a random UUID, is refused. It must name none instead.

**Test.** `a_posting_for_a_hold_from_the_future_is_not_posted_again_by_its_row` in `crates/ledger/tests/ledger/mended_rules.rs`. On real processes: `testing/regressions/clearing/posting_for_a_hold_from_the_future_is_posted_again_by_its_row.py`.
