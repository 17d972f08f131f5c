# The documented settlement query gave wrong money

Severity: wrong answer. Status: fixed on 2027-01-08.

**How it showed.** After an authorization of 1,250 at BAKERY and its reversal, and a hold of 6,000 at HOTEL and a capture of 4,200, the query gave 1,250, 0, and 2,950 for no merchant.

**Cause.** It grouped each change by that change's own merchant, and a reversal or a capture names none. It also added up currencies, and counted plain credits.

**Options.**

| Option | |
| --- | --- |
| The ledger copies the merchant into each later change. | Every hold and remembered payment would keep 15 more bytes, and a late reversal would need them from the archive. Old archives would stay wrong. |
| The archiver fills it in. | It would look up every reversal and capture, and the archive would no longer equal the feed. |
| **The query takes the merchant from the purchase's first change.** | It is right for old files too. It reads the names of earlier days, so it costs more than a sum of one day. That was not measured. |

**Fix.** The query joins by account and `coalesce(hold, id)`. So a row that respells its merchant stays with its purchase too. It keeps its two columns, since programs read them, and fails rather than add two currencies.

**A wrong guess.** One join seemed enough, and passed the test. On an archive of the last release it gave TAXI 40 and no merchant -40, because there the reversal of a capture does not name its hold. So the query first finds the hold by the change's ID.

**Test.** `test_the_settlement_query_gives_each_merchant_what_stands_also_across_days` runs the page's own text in DuckDB.
