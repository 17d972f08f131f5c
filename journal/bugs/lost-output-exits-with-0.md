# Commands exited with 0 when their output was lost

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the operator's manual.

**How it showed.** With a full disk behind standard output, `exceptions`, `lookup`, `clear` and `status` wrote nothing, and succeeded.

**Cause.** `say!` dropped every error, so that a closed pipe would not stop a change halfway.

**Fix.** It still does not stop the command, but keeps the first error, and `main` turns a success into an error. A closed pipe stays harmless. An approved request exits
with 5, unknown, as a script may take 1 to mean that nothing was paid.

**Tests.** `a_command_whose_output_is_lost_does_not_succeed_unless_its_reader_has_left`, and `manual/lost_output_exits_0.py`.

**Cost.** None.
