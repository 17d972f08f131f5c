# A late reversal took a full shard beyond its memory, and then no checkpoint or backup of it loaded

Severity: lost data. Status: fixed.

**How it showed.** A tester of the core found it with random requests on real processes at d9d9461a, and staged it in three runs of three. A shard with profiles was full. An issuer sent late reversals that named the cap day 1, which
no sound archive does for an account without controls. After a restart both replicas called their sound folders damaged. `backup` exited with 0, and `restore` failed.

**Cause.** An account without controls seems to be in day 1. The reversal lowered that day's count, and so gave it controls without a check of the space. The loader then refused the last profiles as over the budget.

**Fix.** From `Rules::Sixth` on, an account without controls counts no day. The loader no longer counts holds and controls against the profiles, so a state that is already over its budget loads too.

**Tests.** `a_false_day_in_a_late_reversal_takes_no_memory_and_leaves_a_checkpoint_that_loads`, and on real processes `late_reversal_makes_checkpoints_unloadable.py`.

**Cost.** The fix costs nothing.
