# Holds expire early for a long time after a step back of the clocks

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the gentle loss of a lead](shards-part-as-they-hurry-back.md), which caused it.

**How it showed.** Every wall clock was set back by 2.2 s. A hold of 10 s was placed 25 s later, and its capture after 8.5 s got `unknown_hold`. Release 0.3 approves it. CORE-14 lets a hold expire late, but not early.

**Cause.** Holds expire by ledger time, which cannot go back. Several shards now lose a lead of up to 2.5 s by 1 ms a second, so it lasts for up to 40 minutes. In 0.3 it lasted about 8 s, and holds expired early for that long.

**Fix.** None was built. Undoing that change brings back a wrong order across shards after every leap second, for which seed 307 fails the simulator's campaign. We kept it, as this takes a capture in the last 2.5 s of a hold's life. It is a close choice.

**Tests.** `time/hold_expires_early_long_after_a_step_back.py` is expected to fail. CI skips it, as its stage rests on a margin of 1.5 s.

**Fixed at the root.** Since version 17, [slots no longer tell the date](../decisions/slots-and-the-calendar.md). Ledger time runs on for half of the step and then stands still, so it is right after one and a half times the step. The script `time/hold_expires_early_long_after_a_step_back.py` holds. A cluster keeps the old behaviour until its upgrade is finalized.
