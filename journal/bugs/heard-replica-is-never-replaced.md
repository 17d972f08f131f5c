# A replica that was heard but made no progress was never replaced

Severity: stall. Status: fixed.

An evicted replica could not reach the arbiter, or kept crashing on a full disk. Every witness filled with the log for it, and the shard stopped.

**Cause.** Only silent time counted, and a report of being a member of any epoch started the count afresh.

**Fix.** A replica is judged by its progress. Time counts while it is in an older epoch, unhealthy, in its fourth life or later without a log, or not gaining on the members. That starts a replacement, and gives up no disk.

**Tests.** The scenario `replica-without-the-arbiter-is-replaced`, and `replica_without_arbiter_fills_every_witness.py`.

**Cost.** None.
