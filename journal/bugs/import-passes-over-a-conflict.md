# A resumed import passed over conflicts, and over accounts that were lost

Severity: wrong answer. Status: fixed.

**How it showed.** It exited with 0, although somebody else had opened a number of the interrupted batch with another balance. After `recover accept-loss` it opened nothing again.

**Cause.** The bookmark was believed for every line up to it.

**Fix.** Every run looks every account up. The bookmark lists the conflicts and the lines being sent, with their IDs. An account of that batch that
differs from its row is in doubt, unless the ledger remembers that this import opened it.

**Test.** `command_line/import.rs`.

**Cost.** A resumed import reads the accounts that are done too. The bookmark has a new form, and an earlier one is refused.
