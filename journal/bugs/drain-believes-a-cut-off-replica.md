# `drain` believed a replica that was cut off itself

Severity: false all-clear. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [an earlier fix](drain-believes-that-nobody-hears.md).

**How it showed.** From a site that was cut off, `drain` and `move` said "Drained" of the only router that served.

**Cause.** A silent router or spare counted as down if any replica answered and none heard it. That replica could be stalled or left out, or be of a shard for which the spare does not stand by.

**Fix.** Only a member that serves or is changing its epoch can tell, and for a spare only one of a shard that talks to it.

**Tests.** `operating/drain_believes_a_replica_that_is_cut_off_itself.py`. The case of another shard's spare was only read in the code.

**Cost.** `drain` of a process that is truly down fails while every replica that would hear it is stalled. `move` goes on, and says to turn the process off.
