# Full witnesses kept a shard from starting again after a retired node had failed

Severity: stall. Status: fixed.

**How it showed.** The simulator's seeds 64009658 and 64010662 at 98560f57. All members had restarted, and the witnesses were full and short of the replica's log. In the first run two were full and the only retired replica was blank.
In the second a retired witness was blank, so the retired replica could not catch up. Every process ran, and the shard stayed stopped.

**Cause.** An epoch could lack only one full witness for each retired replica that had failed. Without such an epoch the witnesses get no space, and a retired replica has no member to copy from.

**Fix.** Once any retired node has failed, an epoch may lack all its full witnesses. It answers nothing (Rule 16).

**Test.** `a_cold_start_does_without_every_full_witness_once_a_retired_node_has_failed`, and both seeds. A scripted scenario did not reach the bug.

**Cost.** None is known.
