# A hung bucket made the archiver seem down

Severity: false report. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook, with a real Prometheus.

**How it showed.** `ClockworkNoArchiver` fired for an archiver that ran, and `ClockworkArchiveBehind`, whose steps lead to the bucket, did not.

**Cause.** Each scrape read the manifest, and waited for the bucket for longer than Prometheus waits.

**Fix.** Another thread reads it. After 4 s the scrape says that the archive cannot be read.

**Tests.** `outside/hung_bucket_makes_the_archiver_seem_down.py`, which failed first.

**Cost.** One thread. A hung bucket is now a warning until the critical `ClockworkFeedUnarchived` fires.
