# A lag of the slot clocks still parted the shards, long after its fault

Severity: wrong answer. Status: fixed.

**How it showed.** By reading what was left of [an earlier bug](lagging-shards-part.md), and then in the simulator. Both cases put positions on different shards out of real time. No answer depends on that order.

1. Shards make up a lag by 1 ms a second, for minutes. A shard that was paused for 5 s meanwhile woke 5 ms behind the others, and closed slots by that clock.
2. A lag of about 1 s was too long for one shard's wall clocks and not for another's. The first stepped, and the two were a second apart until the second had crept up, which takes a second for each millisecond between their wall clocks.

**Cause.** Steering goes on without a paused process. And each shard decided alone whether to step.

**Fix.** A member that wakes from a pause of over 250 ms listens to the other clocks for 50 ms, in which it closes no slot and nobody follows it. A shard that lags by over 750 ms steps as soon as any voter has. A shard without voters follows them up to a lag of 1.25 s.

At first such a member still released answers by the clock that it had yet to check, which a jump of its monotonic clock may have put ahead. The simulator's campaign showed that (`--seed 27 --spares false`, then). It now holds them back too.

**What was rejected.** Making up the lag faster. A rate that depends on a shard's own wall clocks parts the shards, as they read each other only ten times a second. Carrying the rate through a pause fails for the same reason, once only some shards are still catching up.
So a lag of under 1 s still takes minutes to make up. Ledger time is then within the 5 s that holds and IDs allow.

**Test.** The scenarios `paused-shard-misses-the-catching-up` and `lag-is-too-long-for-*`.

**Cost.** With several shards, a member that is still one after such a pause answers 50 ms later.
