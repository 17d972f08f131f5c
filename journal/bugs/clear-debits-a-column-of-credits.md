# `clear` debited rows that another column marked as credits

Severity: wrong money. Status: fixed on 2027-01-10.

**How it showed.** A script gave `clear` a file without `type`, whose column `debit_credit` said `D` and `C`. Both rows were debited, with a warning and the exit code 0.

**Cause.** A missing type means a purchase, and unused columns were passed over.

**Fix.** Where the type is missing, an unused column stops the command until `--ignore-column` names it. [The decision](../decisions/doubtful-files.md) has the options.

**Test.** `files/clear_passes_over_a_column_of_debits_and_credits.py`.

**Cost.** Files without types need one option for each unused column.
