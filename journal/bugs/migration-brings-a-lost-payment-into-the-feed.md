# `migrate` brought a lost payment back into the feed

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cluster of 0.1 had accepted a loss, over 32 epochs earlier, and the folder that was given up was still in its place. After `migrate` the feed showed
the lost payment as approved, and no reader got past it.

**Cause.** Each folder's own feed was checked against the listed cuts, which no longer had that loss. It was then copied to the other replica.

**Fix.** After a loss that is older than the listed cuts, a folder that is not known to be of this history keeps its feed only up to that loss. The rest is set aside, and
comes from the other folders.

**Not staged.** Release 0.1 remembers only the first of the losses before its listed cuts. By reading, a folder that a second such loss gave up would pass for one of this
history.

**Tests.** `a_folder_that_was_given_up_many_epochs_ago_brings_no_lost_payment_into_the_feed`, and `upgrading/migration_brings_a_lost_payment_back_into_the_feed.py`.

**Cost.** None.
