# Standbys fetch the same entries many times

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** A run at full size on separate machines, of 3 million requests a second. A script then showed it on one machine.

**How it showed.** A starved replica sent up to 250 MB/s while it logged 7 MB/s, as three standbys followed it. On one machine, it sent each standby 1.3 to 4.6 times its log, against at most 1.06 when it was not starved.

**Cause.** Whenever its preferred source changes, a standby drops the reply that is on its way, and asks again (`recovery/join/catch_up.rs`). [An earlier fix](standbys-swamp-their-caller.md) misses this path.

**Proposed fix, untried.** Keep the reply that is on its way, and let a source serve its shard first and give others what is left. A rough trial of the first half brought the factor down to 0.9, but refusals remained.

**Tests.** `limits/standbys_fetch_the_same_entries_many_times.py` is expected to fail.
