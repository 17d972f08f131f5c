# A retired replica could not hold its witness's uncommitted entries

Severity: stall. Status: fixed.

**How it showed.** After one false eviction the survivor's disk hung, and it was destroyed. The shard never served again.

**Cause.** The cut was the end of the witness's log. The replica had no space for the uncommitted entries up to there, and only an epoch could commit
them.

**Fix.** A witness logs no more beyond the commit than half of `log_bytes`, counting a page for each entry.

**Test.** The scenario `witness-outruns-a-replicas-log`.

**Cost.** With a very small log, fewer entries are in flight while a witness stands in. The bound goes by the spare's own cluster file, so a replica
whose log was made less than half as large is not covered.
