# `resolve` posted a row again because it judged by an archive that was behind

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

A review of the design found it (`testing/regressions/review/resolve_trusts_a_lagging_archive.py`). While the archiver was away for 15 s, one operator mended a row of 55 and ran its
file again. Another gave the same exception a free step. 110 were paid, and both commands exited with 0.

**Cause.** There were two functions called `catch_up`. `resolve` began with the one that only warns, and never read the exceptions again. Both compared the archive with the operator's wall
clock, so a clock that was behind hid that much lag.

**Fix.** Whatever acts on the archive first reads each shard's lineage, and fails unless the archive comes to that very position in that history. Only the plain list still goes by the clock,
since it needs no cluster and says where it ends. Waiting narrows the race and cannot close it. [The ledger's own check](resolutions-bind-nobody.md) does that.

**Test.** The script, and the lagging archive in the model of resolutions in `testing/purchases`.
