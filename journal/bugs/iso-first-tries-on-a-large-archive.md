# What needs half a year of a large archive is refused at its first tries

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). A message is now looked up by its ID alone, so no search spans half a year. `test_a_repeat_with_a_new_time_is_debited_once_however_late` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: stall. Status: closed.

**How it shows.** Each try of [such a message](iso-half-a-year-of-a-large-archive.md) gets 3 s of its search, and `91` until that has ended. Its sender must repeat it, to an edge that has kept running, and end within a day.
Each try also reads the last day's runs and the half year's stragglers, so it never ends where those alone take 3 s. Nor does it if such messages come faster than the edge can search, and they then crowd out other lookups.

**What was measured.** Half a year at 1,000 changes a second is about 8,000 runs. A search of 8,000 runs of one change each, in memory and on one core, took 0.6 s. With 50 ms for each try, it ended at the twelfth. Runs of full size and buckets are slower, and were not timed.

**What was tried.** A search now goes on where it stopped. To search fewer days brings back [a second debit](iso-repeat-over-a-day-late.md). An index by account would end it, and was not tried.

**Test.** `the_first_try_of_a_sale_needs_no_long_search`, in `crates/archive/src/writer/tests/long_searches.rs`, is expected to fail.
