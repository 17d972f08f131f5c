# An interim epoch passed for one that was still open

Severity: lost data. Status: fixed.

**How it showed.** [The model](../decisions/model-check.md) found it, and the simulator confirmed it. Of three replicas, one is left in an interim epoch with the spare. The operator removes that replica, and the other two go on
without the interim members. The arbiter comes back with an old disk, and those members catch it up to their epoch, after which another has answered.

**Cause.** An epoch whose members are all still open has no successor, unless it is an interim one. The test for that went by the lowest `min_copies` in any cluster file, by which two members were enough.

**Fix.** It goes by the epoch's own `min_copies` (Rule 21).

**Test.** The scenario `rule-21-interim-epoch-is-not-still-open`.

**Cost.** None that we know of.
