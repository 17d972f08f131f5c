# A repeat with a new field 7 debited twice if it was over 180 s late, or its original was forgotten

Severity: wrong money. Status: fixed.

**How it showed.** A 0201 with a field 7 over 180 s after its 0200's was a new payment. So was any with a new time, once the ledger had forgotten the 0200.

**Cause.** The search looked under 180 seconds, and took a miss for proof that there was no original.

**Fix.** An index by name finds copies up to a day apart, in either order. If some of that day is forgotten, the archive is searched by name. The ledger
marks the name of whatever it decides under an old ID, and so knows whether the archive has seen it all. Where neither can tell, the message is refused.

**Test.** `purchase_tests/far_repeats.rs`, and `test_a_repeat_with_a_new_time_is_matched_by_the_archive_or_refused`.

**Cost.** A shard that forgets within a day refuses a repeat whose original was lost, with `91`, unless the edge has an archive that is a retry window ahead of what is forgotten.
[That was narrowed](iso-repeat-of-a-lost-advice-is-never-taken.md) to repeats whose time is fresh. The index takes up to a quarter of `id_memory` beside it. Each ID with a whole
second, which is one in 1,000 of a gateway's too, goes into two trees, also when a checkpoint is loaded. That was not timed.

**Rejected.** Field 12 is local time in an unknown zone, so it does not show how old a repeat is. A search of every second of a day would stop a shard for milliseconds.
[Beyond a day](iso-repeat-over-a-day-late.md) it is refused.
