# A flood displaced a steady gateway whose clock was a little fast

Severity: security. Status: fixed.

**How it showed.** A gateway needed 15% of the memory for IDs, the retry window was 10 s, and its clock was 0.4 s fast. For as long as another flooded, 41% of its payments were refused as `overloaded`.
At the default window, one that needed 35% and was 2.5 s fast lost 9%. A tester of the limits found it on real processes. [The fix for very busy gateways](new-flood-displaces-a-very-busy-gateway.md) had caused it, and it was in no release.

**Cause.** An ID that was ahead by over 1/64 of the window was counted for a window and a minute, as it might share a page with one that is a minute ahead. The flood's timely IDs were counted for one window.
The shard kept both about equally long, so the gateway seemed to have up to seven times what it had. Besides, an ID from the future counted both for longer and for more, and the steps of the count did not shrink with the window.

**Fix.** An early ID counts for its size, until the newest that its sender sent in the same step is a window old. In case its page stays longer, a sender is taken to have at least the early IDs of its busiest window within the longest life.
That adds nothing for a steady sender, and keeps a flood from passing for a newcomer. Timely IDs are counted in steps of 1/16 of the window.

**Test.** `nor_from_one_whose_clock_is_fast`, `nor_where_the_retry_window_is_short` and `nor_does_a_flood_whose_ids_are_kept_longer_than_they_say` in `id_share/tests.rs`.

**Cost.** [A flood that keeps a pace through two routers](paced-flood-hides-in-shared-pages.md) is again counted too low, as it was before the earlier fix.
A router keeps 624 bytes for each holder, thread and shard, and for each caller, and not 272. While the memory is nearly full, it reads 44 to 70 counters of each thread for a request, and not 26. The time that this takes was not measured.
