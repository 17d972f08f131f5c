# A retired replica went on copying from a hung disk

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** Seed 367 of the simulator's profile `partial-faults`, which demands progress beside cut links, hung files and slow voters. The other 499 seeds passed.

**How it showed.** A retired replica returned while the witness was paused, and began to copy the only member. That member's checkpoints hung. The shard then stayed down, although the witness was back with all that the retired replica lacked.

**Cause.** A replica that copies beside its own files goes back to them only if it has no source. A member with a hung disk is still heard, so the copy began again and again.

**Fix.** A hung disk is no source once a member witness continues the replica's own log. That [left out retired witnesses](hung-source-is-not-left-for-a-retired-witness.md) at first.

**Rejected.** Going back whenever a call is overdue. A large replica would load its folder again for one slow call, even with no witness to turn to.

**Tests.** The scenario `retired-replica-copies-from-a-hung-disk`. It was not staged on real processes.

**Cost.** None.
