# A query gives a wrong sum from a file that was damaged after it was published

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** We did, when we asked what [the check before publishing](damaged-run-is-published.md) leaves.

**How it showed.** Of 21 single flipped bits in a published file's amounts, 16 changed the settlement query's sum without an error. Lookups notice such damage.

**Cause.** Our checksums are in a form that only our own reader knows.

**Fix.** None yet. We tried Parquet's own checksums for pages: DuckDB 2.0.1 read a damaged file that had them, and gave a wrong sum too. What is left to try is
a control total in the manifest and in `_coverage.json`, which the query would compare. It must cover every column that the query reads, and files of earlier
releases would have none. Until then, keep the archive on storage that has checksums, as buckets do.

**Tests.** `testing/regressions/leads/damaged_published_file_changes_a_querys_sum.py`, which is expected to fail.

**Cost.** None.
