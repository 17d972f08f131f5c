# One slow call to the only replica's disk changes the epoch again and again

Severity: operating. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to hung disks.

**How it showed.** An unlink that took 12 s caused 25 to 31 epochs, where release 0.3 had none. Payments were still approved.

**Cause.** Since [a disk is judged by its oldest call](hung-checkpoint-looks-healthy.md), `is_worth_a_seal` seals for that disk although no other replica can
take over.

**Fix.** None has been tried.

**Tests.** `found/one_slow_call_changes_the_epoch_without_end.py` is expected to fail.

**Cost.** None.
