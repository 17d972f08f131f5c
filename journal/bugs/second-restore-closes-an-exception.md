# A second restore took an open exception off the list

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of clearing left it as a lead, which we then staged.

**How it showed.** After a restore that the archive could not confirm, a row was listed as `too_old`. After another such restore it was no longer listed, although nobody had resolved it.

**Cause.** [The list doubted unconfirmed postings](unconfirmed-posting-closes-an-exception.md) only for an exception from after the last unconfirmed slot. The second restore moved that slot past the exception.

**Fix.** An unconfirmed change closes no exception that was recorded after it, whether or not that is unconfirmed too.

**Tests.** `test_an_exception_beside_an_unconfirmed_posting_stays_listed_after_a_second_such_restore`.

**Cost.** None.
