# A payment whose output was lost left nobody its ID

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to the operator's commands.

**How it showed.** `authorize` without `--id` debited the account, exited with 5, and said nothing.

**Cause.** The fix for [lost output](lost-output-exits-with-0.md) set the exit code, but wrote its message only in place of a success.

**Fix.** A request whose answer cannot be written logs the cause and the whole answer on standard error.

**Tests.** `a_command_whose_output_is_lost_does_not_succeed_unless_its_reader_has_left`, and `clients/lost_output_loses_the_id_of_a_payment.py`.

**Cost.** None.
