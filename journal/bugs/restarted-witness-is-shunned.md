# A witness that paused and restarted was never named again

Severity: stall. Status: fixed.

The only witness paused for 0.15 s and was restarted within a second. The shard decided nothing from then on.

**Cause.** It was shunned as a repeat offender until the next epoch, and the plan fell back only on shunned members that had sealed.

**Fix.** The plan falls back on shunned witnesses too.

**Tests.** The scenario `restarted-witness-is-shunned`, and `restarted_witness_is_shunned_for_ever.py`.

**Cost.** None.
