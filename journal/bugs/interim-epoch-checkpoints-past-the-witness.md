# One lost feed left a hole where an interim epoch had committed entries

Severity: lost data. Status: fixed.

**How it showed.** The simulator's seed 810040235 of `lost-feed` at 422b011c. The only member replica lost its witness, and began an interim epoch to name a recruit. Its feed was lost, which is one harmed disk.
The shard became whole again, but no feed had the changes of the last 50 ms before that epoch.

**Cause.** The cut committed entries that the witness had never got, and the replica took a checkpoint after them. The recruit copied that checkpoint, so it never applied them, and no log had them any more.

**Fix.** With a feed, a member of an interim epoch begins no checkpoint, unless it has found corruption or its log is half full. Whoever ends that epoch thus fetches those entries, as a replica that applies them or as a witness that keeps them.

**Test.** The scenario `interim-epoch-checkpoints-past-the-witness`.

**Cost.** None is known.

**What failed.** At first a half full log was no exception. But each change of epoch takes space too, and [a run of them](short-epoch-is-sealed-in-vain.md) then filled the log for good.
So the hole was still possible if that log was half full, or corrupt, until [a later fix](half-full-log-checkpoints-past-the-witness.md) held those entries back.
