# The settlement query showed sums after one of its checks had failed

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of settlement, with DuckDB's shell.

**How it showed.** With a file missing, the shell printed the error, went on, and gave 2,000 for 3,000. We then found that a failed second run showed the first run's sums, as did a date that does not exist.

**Cause.** [An earlier fix](settlement-query-beside-expire.md) made the checks statements of their own, and nothing read their results. All our tests used a client that stops at the first error.

**Fix.** The query first clears what an earlier run left. Each check records that it has passed, and the last statement fails unless all have.

We first put that condition in a `WHERE`, and then in a `LIMIT`. For an empty table neither raised its error, so a failure looked like a day without sales. It is now a branch of a union.

**Tests.** `settlement/settlement_query_shows_sums_after_an_error.py` goes on after errors, with eight kinds of trouble.

**Cost.** The query has five more lines.
