# A suspended replica that heard no other clock went on at the time from before

Severity: wrong answer. Status: fixed.

**How it showed.** A sole replica was suspended for 70 s, and woke without the arbiter. After 100 ms it refused new IDs as `invalid`, for lying too far in the future. A survivor on the arbiter's machine did the same.

**Cause.** Its own wall clock raised a doubt, but that was dropped once the peers had had time to speak and the arbiter had failed to. The readings from before the outage then allowed 5 s of slots at the old time.

**Fix.** Only a fresh reading of another clock, which agrees with the slot clock, dismisses the doubt. Until then the replica closes no slot and says that it is stalled, so requests are refused as `unavailable`.

**Test.** The scenarios `only-replica-wakes-without-the-arbiter` and `survivor-wakes-beside-the-arbiter`.

**Cost.** A replica that hears no other clock, and whose own steps ahead by over 5 s, stops at once instead of within 5 s.
