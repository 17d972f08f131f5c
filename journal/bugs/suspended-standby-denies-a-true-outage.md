# A suspended standby denied a true outage

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to clocks.

**How it showed.** The replicas and the voters were down while the standby was suspended. When all ran again, the shard refused payments for the 20 s that were watched. By
the code that lasted five minutes, or until `recover accept-time`. Release 0.3 serves.

**Cause.** Since [nodes share their count of time](one-restart-carries-a-leap.md), restarted replicas take the standby's, whose monotonic clock saw no time pass.

**Fix.** Linux adds a suspension to `CLOCK_BOOTTIME` when it adds it to the wall clock, and no time server can step that clock. Nodes and voters now count by it. That also ends the wait of a `dev` cluster on a laptop that slept.
And a node takes no count that its log shows to be wrong.

**Tests.** The scenarios `rule-5-standby-sleeps-through-an-outage` and `rule-5-log-overrules-a-suspended-standby`, and `time/suspended_standby_denies_a_true_outage.py`. No real host was suspended: that script slows the monotonic clock by a fault, which leaves `CLOCK_BOOTTIME` alone.

**Cost.** The core thread reads one more clock whenever it reads the time, without a system call.

**What is left.** A hypervisor can pause a guest without its knowledge, and a time service then steps its wall clock. If every replica and voter was down meanwhile, that is just what a standby sees when they all restart during a false leap.
The shard then waits, as it does when [a cluster starts with old clocks](cluster-starts-with-old-clocks.md).

**Fixed at the root.** Since version 17, [slots no longer tell the date](../decisions/slots-and-the-calendar.md). Nobody denies anything, so a pause that a hypervisor hides stops nothing either. The scenario `rule-5-paused-standby-denies-a-true-outage` holds. A cluster keeps the old behaviour until its upgrade is finalized.
