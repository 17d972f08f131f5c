# A shard that committed nothing, and an evicted replica, said that they served

Severity: false report. Status: fixed.

With both logs full or both disks hung, every request ended as `unknown`, while `status`, `wait` and `/readyz` were content. So was a replica that had been evicted and could not reach the arbiter, and a reader of the feed
waited on it for ever. A full log was reported as a hung disk.

**Cause.** A member counted as whole if it heard the other members and had the time.

**Fix.** It is also stalled if it has heard of a later epoch, or if something has waited for a commit for twice `hung_after`. `status` says which, and tells a full log from a hung disk.

**Tests.** The scenarios `shard-that-commits-nothing-says-that-it-serves` and `evicted-replica-says-that-it-serves`.

**Cost.** Such a shard now refuses requests that used to wait. The wait of twice `hung_after` lets an ordinary failover of a hung disk pass without refusals.
