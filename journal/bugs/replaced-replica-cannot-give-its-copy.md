# The last copy, on a replaced replica, could not be used

Severity: lost data. Status: fixed.

**Since 2027-01-08** such a copy can be used only if one of the members is known to have stopped. That is the price of [a whole shard that needs no lease](../decisions/leases.md#what-it-costs). [Blank members on their own hosts](blank-members-bar-the-last-folder.md) now count as stopped.

A replica was replaced while it was away, and both members then lost their disks. The old machine came back intact, but `accept-loss` said that there was nothing to go on from.

**Cause.** Only replicas with a place were asked, and only those could be planned from.

**Fix.** Under an accepted loss, a replica without a place counts if its log is the longest, and the new epoch gives it a place.

**Test.** The scenario `replaced-replica-gives-its-last-copy`. The fix costs nothing.
