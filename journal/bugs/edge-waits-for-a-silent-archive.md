# SIGTERM did not end an edge whose archive was silent

Severity: stall. Status: fixed.

**How it showed.** The edge ran for 178 s after SIGTERM, where 15 s are promised.

**Cause.** Dropping its runtime waited for every lookup, although their callers had been answered.

**Fix.** After the drain it leaves those lookups behind. They only read.

**Test.** `testing/end_to_end/test_running.py`.

**Cost.** None.
