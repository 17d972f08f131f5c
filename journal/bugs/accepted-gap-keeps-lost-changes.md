# After a loss of over sixteen epochs, the archive keeps the lost changes

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** A lone replica restarted 17 times and lost its disk, and the loss was accepted. The archiver could not confirm the history, and with `--accept-gap` it removed the notice and kept everything. Lookups called a lost payment `ok`, and `reconcile` missed a transfer without its debit.

**Cause.** Only the lineages were asked where the histories part, and they had no branch in common. The loss's notice names that slot.

**Fix.** With `--accept-gap`, the archiver gives up all that the shard has after the earliest slot in its notices, and reads on from there. What came before stays unconfirmed, since a loss may also have come without a notice.
A notice that names no slot, as after a rebuilt configuration, still takes nothing out in this case.

**Test.** `archive/accepted_gap_keeps_lost_changes_and_reconcile_passes.py`.
