# Two splits each found room for a witness, and together had none

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the known bugs.

**How it showed.** Two `shard split` commands succeeded, at once or one straight after the other. Witnesses of new and old shards then failed for a full disk,
and one crash stopped a shard.

**Cause.** A command counted only its own children. It also skipped spares that had a replica, and checked spares on one host each alone.

**Fix.** Every spare is checked, together with those on its host, for each child that has been ordered or born and whose witness has no log yet. The check is
made again after the order is stored, and of two orders the lower number has the room.

**Tests.** `every_standby_needs_room_for_the_childrens_witnesses`, and `known/two_splits_at_once_fill_the_witnesses_disk.py`.

**Cost.** Spares on one host with a disk each need more free space than they will take. The losing command takes 30 s to fail.
