# Standbys fetch the same entries many times

Severity: stall. Status: fixed in part. Date: 2027-01-10.

**Who found it.** A run at full size on separate machines, of 3 million requests a second. A script then showed it on one machine.

**How it showed.** A starved replica sent up to 250 MB/s while it logged 7 MB/s, as three standbys followed it. On one machine, it sent each standby 1.3 to 4.6 times its log, against at most 1.06 when it was not starved.

**Cause.** Whenever its preferred source changes, a standby drops the reply that is on its way, and asks again (`recovery/join/catch_up.rs`). [An earlier fix](standbys-swamp-their-caller.md) misses this path.

**Fix, in part.** A standby now keeps the reply that is on its way, and turns to another source only then, or after 50 slots. The scenario `crowd-of-standbys-fills-the-replicas-links` had passed by the luck of its four seeds: it fails for 2 of 30 with release 0.5, and for 3 of 30 after the changes to the clocks, one of them among the four.
With this fix it fails for none of the 30. To drop the reply and skip ahead instead made it 4 of 30.

**What is left.** A source should serve its shard first, and give others what is left. In a trial of this fix on real processes the factor fell to 0.9, but refusals remained.

**Cost.** A standby that was already following a replica when that died may wait up to 50 slots for its reply, before it turns to the other. That was not measured.

**Tests.** `limits/standbys_fetch_the_same_entries_many_times.py` is expected to fail.
