# An open exception raised no alert, or its alert ended

Severity: operating. Status: fixed. Date: 2027-01-09.

Checks of the known limits and of the manual found it (`testing/regressions/known/alert_ends_or_never_fires_for_an_open_exception.py` and `testing/regressions/manual/exception_raises_no_alert.py`).

**Cause.** The alert watched a counter of what one process had archived in the last hour. It missed an exception that a restarted archiver took before its first scrape, or that `archive --until-now` took, and it
ended after an hour whatever had become of the exception.

**Fix.** Each archiver that serves metrics counts the open exceptions in the archive, with the code of `clockwork exceptions`, and the alert fires while `clockwork_archive_open_exceptions` is above 0.
An archiver may not read cards, so it cannot see that an unknown card's row has been posted since. `clockwork exceptions` writes that to the feed.

**Rejected.** Counting in the ledger, where an exception deliberately takes no memory.

**Test.** `test_an_archiver_counts_the_open_exceptions_whoever_has_archived_them`, and the alert's case in `deploy/alerts.test.yml`.

**Cost.** Such an archiver reads the exceptions every 5 s, and less often if that takes over a twentieth of its time.
