# `accept-loss` judged by an epoch that had ended

Severity: wrong advice. Status: fixed. Date: 2027-01-09.

**Who found it.** It was a lead from a test of recovery, which was then staged on real processes.

**How it showed.** A replica that had been evicted started again, and had yet to reach the voters. The command said what going on would lose in that replica's old epoch, with that epoch's members.

**Cause.** It took the newest epoch that a node testified to, and asked the voters only whether they had any. A consent holds for one epoch, so nothing was lost by it. But the advice
left out later members, and the archive would have been told of a loss that did not happen.

**Fix.** The command refuses while the voters have a later epoch than the nodes, before it says or posts anything.

**Tests.** `no_loss_is_judged_by_an_epoch_that_the_voters_have_left`.

**Cost.** None.
