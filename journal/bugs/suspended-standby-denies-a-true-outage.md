# A suspended standby denies a true outage

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to clocks.

**How it showed.** The replicas were down while their standby was suspended. When all ran again, the shard refused payments for the 20 s that were watched. By
the code that lasts five minutes, or until `recover accept-time`. Release 0.3 serves.

**Cause.** Since [nodes share their count of time](one-restart-carries-a-leap.md), restarted replicas take the standby's, whose monotonic clock saw no time
pass.

**Fix.** None has been tried. It may not be possible to tell this from a restart during a false leap.

**Tests.** `found/suspended_standby_denies_a_true_outage.py` is expected to fail.

**Cost.** None.
