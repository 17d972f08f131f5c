# A retired replica waited for ever for a witness with a hung disk

Severity: stall. Status: fixed.

A replica came back after the members' logs had moved on. The only witness that reached back to it had been retired for a hung disk, and the replica asked it again and again. The other witness filled, and the shard stopped.
The simulator's profile `lasting-faults` showed it.

**Cause.** A retired replica copies a checkpoint only if no log that it hears reaches back to its end, and a hung disk counted as such a log.

**Fix.** It turns to a retired node with a hung disk only if it has no checkpoint to copy.

**Test.** The scenario `only-stretch-is-on-a-hung-disk`.

**Cost.** A copy, where the disk might have come back.
