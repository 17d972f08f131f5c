# A node could outgrow a machine that it had accepted

Severity: stall. Status: fixed.

**How it showed.** By reading. The index of ISO 8583 names takes up to a quarter of `id_memory` beside it. A hold is charged 240 bytes, and by its trees' sizes takes up to 420, which can add almost a quarter to `account_memory`.

**Cause.** A node's start and `raise-memory` compared only the sum of the budgets with the machine.

**Fix.** Both count a quarter more. The charges stay, since they decide answers, and a backup that is full of holds must still fit its budgets.

**Test.** `budgets_that_with_a_quarter_more_pass_the_machines_memory_are_refused`.

**Cost.** Budgets of over four fifths of a machine are refused. `init` plans for three quarters. The sizes were worked out, and not measured.
