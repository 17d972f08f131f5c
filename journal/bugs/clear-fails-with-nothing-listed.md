# `clear` fails for good, and no exception is listed

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes. We had suspected it from the code.

**How it showed.** After a restore with `--accept-gap`, a row was posted from its open hold. Once the ledger had forgotten it, every run called it `too_old`. Nothing was listed, and `resolve` refused its key.

**Cause.** The archive said `too_old` if any change of the purchase was unconfirmed. The list of exceptions asked that only of the posting, and so closed the exception at once.

**Fix.** A confirmed event answers its repeat, whatever has become of its purchase's other changes. Both now go by the posting alone. A new event still needs the whole record.

**Tests.** `clearing/clear_fails_for_good_with_no_exception_listed.py`.

**Cost.** None.
