# `move` gave up a copy before the new one existed

Severity: lost data. Status: fixed.

A replica was moved by the runbook, and the other's machine was destroyed while the new host copied. Payments were lost, even with the old disk put back.

**Cause.** `move` drained first. The empty node on the new host had the same name, so the shard stopped counting the old disk, and the witness let go of the log that continued it.

**Fix.** The replica asks for a recruit for its own place, and serves on while a spare copies. `move` drains it only when that spare has caught up, and the same epoch admits the spare. The new host
cannot make the copy itself, as two processes with one name would take each other's keys. It comes back as a spare, and `drain --hand-over` gives it the place back in the same way.

**Tests.** The scenario `move-copies-before-it-drains`, and `a_move_has_a_spare_copy_first_and_the_place_can_be_handed_back` in `crates/clockwork/tests/command_line/procedures.rs`.

**Cost.** A move takes a spare with room, and two copies of the shard to end with the replica on the new host. `--drain-first` keeps the old order, in which the old disk now counts until the copy ends.
