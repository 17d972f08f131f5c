# A day's file of standing charges could not be posted as the network sent it

Severity: stall. Status: fixed.

**How it showed.** It was found as a cost of an earlier fix. A file had nearly the rows of the day before, in another order, and without references or notes. It was refused, where 422b011c posted it. The only way on was to edit every row.

**Cause.** It has the very bytes of [a file that was sorted and corrected](clear-posts-a-sorted-and-corrected-file-again.md), which must not be posted again. Only the operator knows which it is, so the refusal has to stay.

**Fix.** `--note TEXT` does what a `note` column does, and the refusal says so and names the earlier file. A job can pass each file's date every day. The file is still posted only once under that note, and a run that is resumed with
another note is refused by its name. Rows with a hold or a retrieval number keep their identity, so that such a job does not post those again.

**Test.** `test_each_days_file_of_standing_charges_is_posted_once_with_its_date_as_the_note` and the test after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** Such files need the option, which 422b011c did not ask for.
