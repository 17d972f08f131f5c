# The settlement query trusted incomplete files, and missed a currency that was set later

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the archive's fixes.

**How it showed.** With one of three files missing, the query gave 400 of 600. It also gave too little after `archive expire` of release 0.3. And it added yen to euros if accounts had got their currencies by `set_currency`.

**Cause.** `_coverage.json` had only times, so nothing tied it to the files. The record of `set_currency` has its currency in `amount`, and the query read `currency`.

**Fix.** `_coverage.json` says how many records the files have that were named up to some commit. The query counts them in the statement that sums them, and fails on any other number. It reads the right column.
The number comes from the manifest, since a listing would only count what is left. Entries keep their counts through a loss, so the runs that a loss concerns are read and counted.

**Tests.** `test_the_query_fails_while_any_file_is_missing_or_there_twice`, `test_payments_that_name_no_currency_are_in_that_of_their_account`, and the three `settlement/settlement_query_*.py`. Every test of the writer that closes an archive checks the number.

**Cost.** The query reads one column once more, and fails while any published file is away. After a loss, an archiver reads the pages and the runs concerned once in each process.
