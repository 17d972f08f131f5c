# A shard waited beside an added spare, and did not say why

Severity: stall. Status: fixed.

**How it showed.** On real processes a replica and the only spare were killed, and a spare was added. `status` said that it could not stand in, and what to do. After `replace_after_millis` that advice was gone for good. `status` then said only that
the new spare "copies the shard" and is ready, while the shard served nothing.

**Cause.** The spare was recruited by a short epoch. That is open, and is never sealed for a joiner that is not eligible (Rule 21). Only a plan that fails gave the advice, and an open member makes no plan.

**Fix.** A member of a short epoch reports the same obstacle while such a joiner is ready, in its log, in `status` and in the metric behind `ClockworkEpochStuck`.

**Test.** The scenario `rule-21-short-epoch-says-why-a-new-spare-waits`.

**Cost.** None.
