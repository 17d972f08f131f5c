# A pause within a long `crash_after` hides another shard's cold start

Severity: wrong order. Status: fixed. Date: 2027-01-10.

**Who found it.** The simulator, during [the fix for paused shards](paused-shard-reuses-slots.md). It was a known issue of release 0.5.

**How it showed.** With `crash_after = 2000`, shard 1 was paused for 1.5 s. Shard 0 made a cold start, answered and stopped. Shard 1 then answered about 10 s of slots too low.

**Cause.** A cold start listens for 300 ms, which outlasts a pause of 250 ms. But a member took no notice of any pause within `crash_after`.

**Fix.** Any pause of over 250 ms begins a waking, whatever `crash_after` is. The other way was to let a cold start listen for as long as `crash_after`, which would add seconds to every such outage.

**Tests.** The scenario `pause-within-crash-after-hides-a-cold-start`. It now also cuts the links between the shards, as questions that waited in the paused sockets could tell the time by luck.

**Cost.** With several shards and a `crash_after` of over 250, such a pause delays answers by up to 200 ms more. If neither a member nor the voters are heard, it is half of `hung_after` on top. The default settings lose nothing.
