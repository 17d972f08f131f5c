# One shard's folder ended a whole spare

Severity: stall. Status: fixed.

**How it showed.** An unwritable folder of one shard's witness, or a recruit that ran out of disk, made a spare crash again and again. Every shard
that it stood in for stopped.

**Cause.** Any member's error ended the process. And without `disk_budget`, the check for room counted no checkpoint.

**Fix.** The member is dropped, and started as a new incarnation a second later. The process ends only after a failed sync, if nobody else is left in
it, or if a replica fails while it is a member or no witness beside it matters. A recruit with a full disk removes its copy, and its spare offers no
more room. The check at the start counts the memory budgets.

**Test.** `a_fault_in_one_shards_folder_leaves_the_spare_to_the_others` and `a_recruit_that_fails_leaves_its_witness_serving` in
`clockwork/tests/command_line/spares.rs`, and beside them `a_recruit_with_a_full_disk_withdraws_and_its_spare_stays_a_witness`. The check at the start has a test in
`server/src/start.rs`. A disk that is really full needs root: `testing/regressions/known/recruit_without_room_stops_every_shard.py`, and
`recruit_fills_its_disk.py` beside it.

**Cost.** A spare with a small disk and no `disk_budget` may now be only a witness. The simulator still ends the whole process at any error of a disk.

**What failed.** At first a log whose write had failed still counted as about to be synced. The other folders of the process give way to such a sync, so their copies and
manifests could wait for ever. The test is `a_failed_write_of_one_folders_log_holds_up_no_other_folder`.
