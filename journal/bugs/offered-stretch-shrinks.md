# A witness could be named for a stretch that it had given up

Severity: lost data. Status: fixed.

After a short epoch, only a witness that reaches back to the retired replica may be named. One offered such a stretch, and then moved its base up to the last cut, as it does when its log is half full. A proposer named it on the older report.
The shard then answered while some entries were on one machine. The model found it once it had replacement. It was not staged in the simulator or on real processes.

**Cause.** The floor bound only the witnesses that the configuration lists, although a plan relies on the base of the one that it is about to list.

**Fix.** No witness moves its base past the floor. One that is not listed may still skip, which makes its offer too short to be taken.

**Test.** The model's `a_replacement_costs_no_copy`, which fails with `OfferedStretchShrinks` planted.

**Cost.** A called witness whose log is half full now frees it only by skipping.
