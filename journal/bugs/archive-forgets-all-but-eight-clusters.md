# After nine restores the archive cannot return to its first cluster

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** A reading of the code for the list of known bugs.

**How it showed.** The manifest kept the tracks of the last eight clusters that it had left. A restore from an older one's backup could not be filled from that backup, and left a gap.

**Cause.** The bound was meant to keep the manifest short, and was counted in clusters of the largest size.

**Fix.** It is counted in shards, so a cluster of eight shards can be restored about 500 times. Release 0.5 cannot read an archive that has been through over eight restores.

**Test.** `a_small_archive_can_return_to_its_first_cluster_after_many_restores` in `crates/archive`.
