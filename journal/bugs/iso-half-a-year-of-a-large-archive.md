# Searches of half a year of the archive went on when nobody waited for them

Severity: stall. Status: fixed.

**How it showed.** It was found by reading. Every repeat that needed the archive read half a year of its runs, even if its original was a minute old. A search that had timed out kept its place among the 32, which late reversals need too.

**Cause.** [The search was widened](iso-repeat-over-a-day-late.md) from a day, and nothing ended it.

**Fix.** The last day is searched first, and the rest only if that has nothing. A search ends when its 3 s have passed.

**Test.** `a_repeat_whose_original_is_of_the_last_day_reads_no_older_run` and `a_search_that_nobody_waits_for_is_given_up`.

**Cost.** The repeat of a lost message on a shard that has dropped names, and an offline sale with field 37 on a card with a forgotten row, still need the half year. A run has about two million changes, so at 1,000 a second that is some 8,000 runs.
Where those take over 3 s, such a message gets `91` every time, and many at once can still crowd out other lookups. That was not timed. It would take an index by account to end it.
