# An expiry and a restore drop an exception that nothing has posted

Severity: lost data. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A person posted an old exception with `resolve`, and then let its time expire from the archive. A restore to a moment just before the `resolve` took the posting back. The advice was then neither posted nor listed.

**Cause.** `archive expire` asks only whether an exception is open now, and not whether it was open at a moment that can still be restored.

**Fix.** None has been built. To refuse the expiry until the resolution is as old as `--before` would stop all expiry for as long as the archive is kept, after one late choice. Recording the exception again does not help, as the restore takes that back too. What is left to try is to have the archive keep an exception's own record until what closed it expires.

**Tests.** `clearing/expire_and_a_restore_drop_an_exception_that_nothing_has_posted.py` is expected to fail.
