# `rebuild-configuration` did not cope with an unfinished split

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools. Release 0.3 has both faults too.

**How it showed.** If all voters lost their disks as a split's recruits began to copy, the command asked the operator to risk lost answers, although every
process ran with its folder. If the split had been cancelled while a recruit was down, the command succeeded, but that spare was `joining` for ever.

**Cause.** A recruit's folder is blank until its first copy ends. In the first case that looked like a lost disk, which may have answered for the child. In the second
the folder did not say which shard was the parent, so the spare waited for the child's reservation, which nobody made again.

**Fix.** A blank recruit vouches if the same process does so as a standby of the shard that recruited it, since that folder shows that the disk has lasted. The recruit of a replacement or
a hand-over had the same fault, and has the same fix. The command also reserves every number for which a blank recruit waits. No shard prepares that split, so the recruit leaves.
For a spare that was down during the rebuild, the command is run again.

**Rejected.** The recruit could leave by itself when the voters have no record. But a real replica that has cleared its state for a new copy looks the same, and would erase its feed.

**Tests.** `a_rebuild_takes_no_risk_for_recruits_that_have_yet_to_copy`, `a_rebuild_frees_the_blank_recruit_of_a_cancelled_split` and `a_blank_recruit_vouches_only_if_its_standbys_folder_has_lasted`.
The scripts are `splits/rebuild_during_a_split_asks_for_a_risk.py` and `splits/rebuild_forgets_a_cancelled_splits_number.py`. The model of splits has no standbys. It has always let a recruit with a sound disk and no entry vouch, which is why it missed this.

The command was also reported to demand that risk for the intact spares of a child that had just split. Nine runs, which killed every process just before or after the split, did not repeat that.

**Cost.** A recruit whose own folder alone was erased is believed, as an old disk always was.
