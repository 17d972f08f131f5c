# A survivor with a hung disk, or without the arbiter, blocked its witness

Severity: stall. Status: fixed.

After a false eviction the remaining replica's disk hung, or it lost its route to the arbiter. The evicted replica and the sealed witness had everything, and nobody proposed an epoch.

**Cause.** A joiner left that to any replica that was a member, even one that could not.

**Fix.** A member that has stopped and is unhealthy in one of those ways no longer counts for that.

**Tests.** The scenarios `hung-survivor-blocks-its-witness` and `survivor-without-the-arbiter-blocks-its-witness`.

**Cost.** None.
