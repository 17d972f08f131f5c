# A flood that has just begun displaces a very busy gateway

Severity: security. Status: open.

**How it shows.** In the model of `id_share/tests.rs`, one holder steadily needs over 28% of a shard's memory for IDs, and a flood fills the rest at once. The steady one is then refused as `overloaded`:
for about 10 s if it needs 30%, and for 50 to 90 s if it needs 40%. Its retries still get their answers, and the flood is not served meanwhile.

**Cause.** A router counts an ID for three to four minutes, since one from the future may be kept for three. Most are kept for two. So the steady holder's count is up to twice what it has in the memory, and the flood's is exact.

**What was tried.** Counting for a minute less moved the limit only to 33%. It also let a flood of IDs from the future pass for a newcomer while they were still kept, which then displaced a holder that needed a fifth. It was undone.
A real fix would count each ID until its own time is a retry window old, in much shorter periods. Beyond half of the memory no rule can tell the busy holder from the flood.

**Meanwhile.** Give each gateway its own certificate, or give `id_memory` four times what the busiest holder needs.

**Test.** `a_flood_takes_nothing_from_a_holder_that_needs_almost_half`, which is expected to fail.
