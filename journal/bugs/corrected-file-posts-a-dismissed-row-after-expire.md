# A corrected file posts a dismissed row after `archive expire`

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of clearing. Release 0.3 does the same.

**How it shows.** A refund without a step or a reference is `unknown_card`, and is dismissed. The archive is expired, and the card is linked. The file, with one more line, then credits the refund.

**Cause.** `Names::name` names the row after its whole file, so `leave_out_resolved` reads another key.

**What was tried.** No fix yet, for lack of time. The dismissal could also be kept under a key without the file's name, and a row that meets it could become an exception.

**Test.** `testing/regressions/found/corrected_file_posts_a_dismissed_row_after_expire.py`, which is expected to fail.
