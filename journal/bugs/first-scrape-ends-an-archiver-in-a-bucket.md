# An archiver in a bucket aborted at its first scrape

Severity: crash. Status: fixed. Date: 2027-01-09.

**Found by** an independent test that read the documents of our dependencies: `testing/regressions/outside/first_scrape_ends_an_archiver_in_a_bucket.py`.

**How it showed.** "Cannot start a runtime from within a runtime", at the first `GET /metrics`. That is the set-up of `docs/operating/deploy.md`, which no test had run as it is written: metrics were tested with a folder, and buckets without metrics.

**Cause.** The page reads the manifest on the HTTP server's thread, and a bucket's calls enter a runtime of their own.

**Fix.** A bucket makes its call on another thread if the caller's drives a runtime. It is fixed there, and not in the page, because any caller of a place could make the same mistake, and would pass every test with a folder.

**Test.** `testing/end_to_end/test_deployment.py` starts every process by its unit's own line, with the archive on an S3 server, and scrapes each. It is never skipped.

**Cost.** None.
