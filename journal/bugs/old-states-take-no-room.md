# The old states that are kept for a lost feed had no place in the disk's budget

Severity: stall. Status: fixed.

**How it showed.** It was suspected from reading, and then staged in the simulator. A replica that [kept an old state](witness-is-called-while-the-copier-is-down.md) went on adding a witness's entries to it, whatever `disk_budget` said.
By reading, a backlog, a joiner's checkpoint and the next copy counted on the same room, and a full disk would have ended the process again at each start.

**Cause.** Nothing counted those files, and a failed write of one was fatal.

**Fix.** They count toward `disk_budget`. A state is kept, and entries are added, only where the budget and the disk also have room for the checkpoints. Otherwise the replica raises an alarm and gives up nothing:
it goes back to its own files, or leaves the entries with the witness.

**Tests.** The scenario `old-state-has-no-room-for-its-entries`, and `an_old_state_that_does_not_fit_is_not_kept_and_stops_nothing`.

**Cost.** With a tight budget, a gap in the feed stays until an operator has raised it. A replica that must keep its state may wait `replace_after_millis` before it goes beyond its budget, and for an operator if the disk itself is too small.
