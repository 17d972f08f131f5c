# A flood that had just begun displaced a very busy gateway

Severity: security. Status: fixed.

**How it showed.** In the model of `id_share/tests.rs`, one holder steadily needed over 28% of a shard's memory for IDs, and a flood filled the rest at once. The steady one was then refused as `overloaded`:
for about 10 s if it needed 30%, and for 50 to 90 s if it needed 40%.

**Cause.** A router counted an ID for three to four minutes, since one from the future may be kept for three. Most are kept for two. So the steady holder's count was up to twice what it had in the memory, and the flood's was exact.

**Fix.** A timely ID is counted for a retry window, and at most two steps of 7.5 s more. One from the future [has a rule of its own](flood-displaces-a-gateway-with-a-fast-clock.md).
A holder that needs 40% now loses nothing to a flood that comes at once. [One that keeps a pace and hides its IDs](paced-flood-hides-in-shared-pages.md) is still open.

**What failed.** Counting every ID for a minute less moved the limit only to 33%, and let a flood of IDs from the future pass for a newcomer. Steps of 15 s moved it to 39%.

**Its limit.** Two holders can have about 47% each, and beyond that no rule can tell the busy one from the flood. Counts may be an eighth too high, as the shard forgets only whole pages. So one that needs 42% is already taken for the flood's equal, and is refused for up to 20 s.

**Test.** `a_flood_takes_nothing_from_a_holder_that_needs_almost_half`.

**Cost.** A router keeps 272 bytes for each holder, thread and shard, and not 64. Once over half of the memory is taken, it reads 26 counters of each thread for a request, and not 4. The time that this takes was not measured.
