# A query gave a wrong sum from a file that was damaged after it was published

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** We did, when we asked what [the check before publishing](damaged-run-is-published.md) leaves.

**How it showed.** Of 21 single flipped bits in a published file's amounts, 16 changed the settlement query's sum without an error. Lookups notice such damage.

**Cause.** Our checksums are in a form that only our own reader knows.

**Fix.** An archiver records each published file's SHA-256, before `_coverage.json` counts that file. The query hashes every file that it counts, before it decodes
any, and fails with the name of one that has no such digest. A digest is the name of a small file in `_digests/`. A repair adds one and replaces none, so a frozen
writer cannot put a wrong one back. Files of earlier releases get theirs from the keeper or from `--until-now`, if their own checksums are right.

**Rejected.** We tried Parquet's own checksums for pages: DuckDB 2.0.1 read a damaged file that had them, and gave a wrong sum too. Control totals in the manifest
were designed but not built. Sums miss a changed merchant or ID, so each row would need a hash that both SQL and Rust compute. Release 0.3 would drop them with its
next commit, and the manifest's older pages cannot take them. A hash inside the file would leave earlier releases' files unchecked.

**Tests.** `test_the_query_fails_wherever_a_published_file_is_damaged`, and `leads/damaged_published_file_changes_a_querys_sum.py`. The archive's own tests, the seeded
one too, end by checking that each file has its digest.

**Cost.** The query reads every byte of the files once more, and needs DuckDB 1.4: to hash 4 GB, that took 258 MB of memory, and 1.1 took 4.4 GB.
An archiver hashes each file, and writes one more object for it. After the upgrade it reads the published
files once, and until then the new query fails and `--until-now` does not end. A query of one's own is protected only if it makes the same check.
