# `archive expire` deleted open exceptions

Severity: lost data. Status: fixed. Date: 2027-01-09.

A check of the known limits found it (`testing/regressions/known/archive_expire_drops_open_exceptions.py`). After a routine expiry, a row of 700 that was waiting for the network's answer
could be neither listed nor resolved.

**Cause.** The archive is the only list of exceptions, and the command never looked at it.

**Fix.** The command refuses a time after the first copy of any open exception, and names the latest time that would do.

**Rejected.** Sparing the exceptions' own records. Whether one is open follows from its purchase's changes, so those would have to stay as well.

**Test.** `test_expiry_takes_no_open_exception_and_undoes_no_resolution`.

**Cost.** The command needs the cluster and an issuer's certificate if an exception names an unknown card.
