# A second accepted loss brought back the payments of the first

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

An independent test of the operator's tools found it. A loss undid a payment of 300. After 34 more epochs the shard lost its members, and the operator started the folder that had been given up. `accept-loss` went on from it, and the balance fell by 300 again without a word.

**Cause.** A log was held only to the cut of its own epoch, and a configuration lists the last 32. Committed entries of any older epoch were believed.

**Fix.** A log is forked if it passes the cut of any loss since its last entry's epoch. The configuration already kept the first old loss, and under version 16 it keeps every later one too.

**Rejected.** Refusing every folder that is older than the listed cuts. It may be the last sound copy.

**Tests.** `a_folder_that_a_loss_gave_up_stays_forked_however_many_epochs_follow`, and `testing/regressions/membership/second_accepted_loss_brings_back_the_first_ones_payments.py`.

**Cost.** A configuration grows by about 60 bytes for each loss that an operator accepts. Of the losses that left its list before finalizing, only the first is known.
