# An epoch that answered nothing was ended 40 times a second

Severity: stall. Status: fixed.

**How it showed.** In scripts that wipe a witness while others are full. The shard changed epoch every 23 ms, always to the same members, until a replica returned. Each change took space in the log.

**Cause.** A short epoch was sealed for any witness that had caught up. But the plan names only one that closes the gap (Rule 18).

**Fix.** A member seals for a witness only if that closes the gap that the plan would find.

**Test.** The scenario `short-epoch-is-sealed-in-vain`.

**Cost.** None is known.
