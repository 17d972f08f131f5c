# Three large advices crash the list of exceptions

Severity: crash. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** Three advices of 2^63 - 1 had become exceptions. `exceptions --json` then aborted, and so hid an ordinary exception too.

**Cause.** The totals have 128 bits, and a JSON value of the library that we use holds only 64.

**Fix.** A total beyond 64 bits is written as a string, as every number above 2^53 already was.

**Tests.** `clearing/three_large_advices_crash_the_list_of_exceptions.py`.

**Cost.** None.
