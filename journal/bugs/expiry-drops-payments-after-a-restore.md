# After a restore behind its expiry, the archive drops new payments

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** The archive was expired up to ten minutes ago, and a backup from an hour ago was restored. A payment that was made before `recover accept-time` was in no lookup and no file. Every command exited with 0.

**Cause.** The horizon is a ledger time, and every reader and merge drops what is older. That assumed that ledger time never goes back, but a restore takes it back, and so does an accepted loss.

**Fix.** An expiry concerns only what the archive had. A writer that meets a block from before the horizon first finishes the expiry, in case that was interrupted. One commit then lifts the horizon, leaves a gap in its place in every track, and begins a new term.
A track's gap never reaches beyond the block that it has just read, so the restored cluster's changes count as gapless from its first block. `archive expire` now also checks within its commit that the archive has reached its time.

We first planned to keep the old horizon for old slots. That needed a new field which release 0.5 would drop, and a change of the query. Lifting needs neither.

**Test.** `time/archive_drops_new_payments_after_a_restore_behind_its_expiry.py`, and `an_expiry_takes_no_change_that_comes_after_a_loss_has_taken_ledger_time_behind_it` in `crates/archive`.

**Cost.** In that case alone, the archiver reads the files of the horizon's day once more before it goes on.
