# A row was posted again if its posting was older than the history that `clear` had

Severity: wrong money. Status: fixed.

**How it showed.** A purchase was posted, and the cluster was restored from a later backup, without an archive. Its row was then posted too, with exit code 0, in two cases. It quoted a lost repeat with a later
field 7. Or its 0100 had come after the restore, and been declined since its 0220 had overtaken it.

**Cause.** History counted as complete if it reached back to the time in the row, or had the row's authorization. The posting can be older than both.

**Fix.** If history does not have the message that a row quotes, it must reach back a day further, which is as late as a repeat is matched. An authorization that was declined as `already_reversed` does not
show where its purchase began (`clear/completions.rs`).

**Test.** `test_a_row_is_not_posted_again_if_its_posting_came_before_history_begins`, in `testing/end_to_end/test_clearing.py`.

**Cost.** A row whose message never arrived needs one more day of history, or else is `unchecked`. A feed or an archive that begins with the cluster always has enough.
