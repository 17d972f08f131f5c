# `resolve` posts a row into a hold that its account never had

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A hold's row named the wrong account, and was the exception `no_such_hold`. A person gave it its own hold with `--purchase`. The stranger paid 700, with exit code 0, and the corrected row then debited the right account too.

**Cause.** `check_row` looked for the chosen purchase only if it was not the row's own, since a row with a life-cycle ID may begin a purchase. A row that names a hold may not, but the command did not say which kind it had.

**Fix.** `resolve` marks its command as it would the row of a hold, and under rules 11 the ledger then gives it the row's own answer, `no_such_hold`.

The feed does not keep that mark. So `resolve` sets it for a row that has ever been listed as `no_such_hold`, or that names no currency, as only a hold's row in a file may. A hold's row that names a currency, and has only been listed for an unknown card or account, is not recognized. To mark those too, the archive would need another column. We also considered refusing `--purchase` for every row without a record, which would have refused the sound rows of purchases that had no authorization.

**Tests.** `clearing/resolve_posts_a_row_into_a_hold_that_its_account_never_had.py`, and the dispute "a row that overtakes its forced hold" in `testing/purchases`.

**Cost.** A row that came over HTTP without a currency, and whose purchase has no record, needs `--new`.
