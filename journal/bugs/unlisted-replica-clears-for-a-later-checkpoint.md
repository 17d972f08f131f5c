# A replica without room fetched the feed for one checkpoint, and cleared its disk for a later one

Severity: lost data. Status: fixed.

**How it showed.** It was found by reading, and staged in the simulator. A replica that was not listed fetched the feed up to its source's checkpoint, and had no room for a copy beside its files. It read those files again, cleared them, and copied a later checkpoint.
The source then lost its feed, and the changes between the two checkpoints were nowhere. The stage needs a second failure: the shard's other copy of them was destroyed before.

**Cause.** Fetching the feed and clearing the disk were two attempts, each with a checkpoint of its own.

**Fix.** They are one. The replica clears its disk for the very checkpoint that its feed has reached, and makes the later changes from the log. It also does so, rather than exceed its budget, when a gap that it has waited for has since been filled.

**Test.** The scenario `unlisted-replica-clears-for-a-later-checkpoint`. Its planted bug asks for a new checkpoint at that point, and leaves out the second reading of the files.

**Limit.** A copy that has to begin again after the disk was cleared is of a later checkpoint, and a disk with room for one state cannot avoid that. The shard does not count on this replica for those changes.
They are after the checkpoint of a member, and so were made while Rule 18 counted `min_copies` other machines for them.

**Cost.** None. It saves reading the old state a second time.
