# A replica's fifth old state replaced its first

Severity: lost data. Status: fixed.

**How it showed.** Five times a replica copied a checkpoint while its witness was away and its source had lost the feed. When the witnesses came back, the first gap stayed. Only one disk had been harmed.

**Cause.** A replica kept four old states at most, to bound their disk.

**Fix.** [The budget and the free space](old-states-take-no-room.md) bound them now, and no state gives way to another.

**Test.** The scenario `fifth-copy-drops-the-first-old-state`.

**Cost.** A state for a gap that nobody can fill stays until that gap has left the feed.
