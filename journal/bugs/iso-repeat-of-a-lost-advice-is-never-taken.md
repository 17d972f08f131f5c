# A busy shard without an archive never took a repeat whose first copy was lost

Severity: wrong money. Status: fixed.

**How it showed.** An 0220 was lost, or refused during a failover. Its 0221 had the same field 7, and got `91` until it was too old, so the sale was never posted. The same went for every other type.
A shard did that once it had forgotten any ID of the last day: with the default memory, from about 50 ISO 8583 messages or 300 other requests a second. With an archive too, it did so if its index of names held less than a retry window.

**Cause.** [The fix for far repeats](iso-repeat-far-from-its-original.md) refused every repeat that might have a new time and a forgotten original. Any repeat might.

**Fix.** An edge says if it has no archive. Its repeat is then carried out once field 7 is over 10 s old, since a repeat with a new time arrives sooner. An archive no longer has to cover the 180 s that the table itself has been searched for.

**Test.** `a_repeat_that_keeps_its_time_needs_no_archive_on_a_shard_that_forgets` and `an_archive_settles_a_repeat_where_the_index_of_names_has_less_than_a_retry_window`.

**Cost.** A quick repeat waits up to 10 s. A network that gives every repeat a new time still needs an archive, and [one case of the older bug](iso-repeat-held-up-without-an-archive.md) is back.
