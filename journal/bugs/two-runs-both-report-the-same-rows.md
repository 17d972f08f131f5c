# Two runs of `clear` both reported the same rows as posted

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing.

**How it showed.** Two runs of one file of 3,000 rows, side by side, reported 2,958 and 3,000 as posted. The money moved once.

**Cause.** A repeat gets the first answer. `clear` took an answer for another run's only if it was older than the start of its own batch.

**Fix.** Under rules 9 a row may end with a tag, which `clear` draws for each batch. The ledger keeps the first request's tag, and returns it only to a request that has the same.

| Option | Why not |
| --- | --- |
| Smaller batches | They narrow the race, and do not close it. |
| Have the ledger say that a request is a repeat | A run's own retry after a failover is one too, so no run would report that row. |
| A lock for each file | Different files may have the same rows, and a killed run would leave its lock. |

**Cost.** A row takes 4 more bytes in the log, and 3 more of `id_memory`. Until the upgrade is finalized, the reports are as before.

**Test.** `only_the_first_sender_of_a_row_gets_its_tag_back`. On real processes: `testing/regressions/purchases/two_runs_both_report_the_same_rows_as_posted.py`.
