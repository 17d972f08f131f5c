# A clearing file was posted again once a spreadsheet had rounded its retrieval numbers

Severity: wrong money. Status: fixed.

**How it showed.** A copy of a cleared file had `7.00512E+11` for `700512345678`, as spreadsheets write numbers of 12 digits. Its rows named no holds, and all were posted again, with exit code 0.

**Cause.** That text is short enough for a retrieval number, so each row seemed to be another purchase.

**Fix.** Such a row is malformed (`clear/rows.rs`).

**Test.** `test_a_file_is_not_posted_again_once_a_spreadsheet_has_rounded_its_retrieval_numbers`, in `testing/end_to_end/test_clearing.py`.

**Cost.** A new file with such numbers is refused too. One that an earlier version has begun must be finished before the upgrade, since it now counts as other rows.
