# With a daily `--note`, a `partial` row was posted twice

Severity: wrong money. Status: fixed.

**How it showed.** A file with a `partial` row that named its hold came on two days, and each run had its date as `--note`. Both posted it. A tester of `clear` found it on real processes, with no fault.

**Cause.** [The note](clear-refuses-standing-charges.md) went to each row that may have an equal, as two parts of one hold may. It also kept rows from being compared with those of the first release.

**Fix.** It goes to no row with a hold or a retrieval number, and only a note in the file ends that comparison (`clear/rows.rs`).

**Test.** `test_a_note_on_the_command_line_does_not_post_a_partial_row_again`, in `testing/end_to_end/test_clearing.py`.

**Cost.** Equal parts of one hold on different days need a `note` column or retrieval numbers, as they did before the option.
