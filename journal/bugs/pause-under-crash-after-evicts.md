# A pause that is shorter than `crash_after` evicts a replica

Severity: needless eviction. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the protocol under faults, on real processes.

**How it showed.** With only `crash_after = 1000` set, a pause of 0.7 s ended the epoch, and about every second one evicted the replica for 5 s. Nothing was refused at the other replica.

**Cause.** `membership/slowness.rs` in `crates/protocol` calls a member slow after 250 late slots, even if they are all one pause. `slow_window` does not follow `crash_after`.

**Proposed fix, untried.** Do not count one unbroken silence as slowness while it is shorter than the patience.

**Tests.** `membership/pause_under_crash_after_evicts_a_replica.py` is expected to fail.
