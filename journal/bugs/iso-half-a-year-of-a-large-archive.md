# What needed half a year of a large archive was refused every time

Severity: stall. Status: fixed.

**How it showed.** The repeat of a lost message on a shard that has dropped names, and an offline sale with field 37 on a card with a forgotten row, need half a year of the archive.
Where that took over 3 s to search, they got `91` at every try, for ever. It was staged with 300 runs and a limit that lets each try read one batch of them: forty tries were all refused.

**Cause.** [The search was widened](iso-repeat-over-a-day-late.md) from a day. At first nothing ended it, so one that nobody waited for kept its place among the 32. Then it was ended after 3 s, and each try began again.

**Fix.** A repeat's last day is searched first, and the rest only if that has nothing. A search still ends after 3 s, but the edge remembers how far it came. The next try reads what has been added since, and goes on from there.
It begins again if the shard has lost the history that it read, or the archive has gone back. Nothing is left out, so nothing is posted twice.

**Test.** `crates/archive/src/writer/tests/long_searches.rs`, `a_repeat_whose_original_is_of_the_last_day_reads_no_older_run` and `a_search_that_nobody_waits_for_is_given_up`.

**Cost.** An edge keeps up to 4,096 searches, with 262,144 changes in all, for a day. [The first tries are still refused](iso-first-tries-on-a-large-archive.md).
