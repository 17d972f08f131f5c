# The feed's error named one of several shards that had lost changes

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Found by** an independent test of the operator's tools on real processes.

**How it showed.** A loss was accepted on two shards. `feed --after` told the reader to undo shard 0's changes, and to go on with `--from`, which checks nothing. A reader that did so kept shard 1's lost payment.

**Cause.** The search for the cause of a bookmark's mismatch ended at the first shard that explained it. A running reader had the same mistake, as it ended with the error of whichever shard failed first.

**Fix.** The error names every shard that has lost something, each with its slot. Where one shard cannot tell, because it does not serve or no longer lists the epoch, the error says to read again and compare.

**Test.** `testing/regressions/membership/bookmarks_error_names_one_of_two_shards_that_lost_changes.py` has both kinds of reader. `a_replica_that_is_behind_or_ahead_has_not_parted` and `an_epoch_that_is_no_longer_listed_may_have_ended_in_a_loss_if_an_earlier_one_did` check the two decisions.

**Cost.** In Rust, `FeedError::MayBeLost` and `LostInRecovery` have a list in place of one shard. A running reader that meets a loss while another shard is down waits out its patience once more before it ends.
