# An archive overlooked a second loss whose epoch was no longer listed

Severity: wrong money. Status: fixed.

**How it showed.** A shard accepted a second loss, and was then idle for over 32 epochs, while no archiver ran. The archiver read it 16 epochs later. A backup with the lost payments was restored, and
the archive [said that it had no gap](archive-hides-a-loss-that-a-restore-brings-back.md), although it lacked them. A late retry would have been debited again.

**Cause.** A configuration keeps only its first loss for good. The idle epochs after the second have the same cut, and were still listed as ordinary. The archiver took their word for it.

**Fix.** A change of branch is ordinary only if the list also has the epoch before all those with that cut.

**Test.** `a_loss_that_has_dropped_out_of_the_list_is_not_taken_for_the_idle_epochs_after_it`. The whole case was staged on real processes, before the fix and after, but takes three minutes.
Readers of the feed were sound: `a_position_is_judged_alike_however_many_epochs_ago_a_loss_was_accepted` now has a second loss too.

**Cost.** The archiver can vouch for one epoch fewer.
