# The settlement query gave a short sum while changes expired

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of settlement, once in 151 queries, and then always with a slowed DuckDB.

**How it showed.** `archive expire` cut into the first day while the query ran. The query gave 1,000 or 2,000 for 3,000, without an error.

**Cause.** It counted the records in one reading of the files, and summed them in others. An expiry or a repair replaces a file under its own name.

**Fix.** The query notes the names, sizes and times of the files before its checks, and shows its sums only if those are the same afterward. Reading `_coverage.json`
again would have missed a repair, and an expiry by release 0.3. The checks are now statements of their own, so their errors also come in a fixed order.

**Tests.** `test_the_query_fails_if_a_file_is_replaced_while_it_runs`, and `settlement/settlement_query_beside_expire_gives_a_short_sum.py`.

**Cost.** The query asks for the size and time of each file twice more.
