# One slow call to the only replica's disk changed the epoch again and again

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to hung disks.

**How it showed.** An unlink that took 12 s caused 25 to 31 epochs, where release 0.3 had none. Payments were still approved.

**Cause.** `is_worth_a_seal` took every hung disk to have stopped the shard anyway. Since [a disk is judged by its oldest call](hung-checkpoint-looks-healthy.md), it can be hung while its log syncs.

**Fix.** The members seal for a hung disk only if the shard can go on without it, or if something has waited for a commit for `hung_after`.

**Tests.** The scenario `only-replicas-checkpoint-hangs`, and `membership/one_slow_call_changes_the_epoch_without_end.py`.

**Cost.** None.
