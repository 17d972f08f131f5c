# A forged archive could keep an edge's lookup threads for hours

Severity: security. Status: fixed.

**How it showed.** A developer who reviewed the archive's security found it by reading. A run's index may name the same bytes for thousands of pages and groups, and the manifest's pages may lead to any number of others and to no run. One lookup then works for hours.
A few of them take all 16 threads, so that the edge fails every lookup until it is restarted, even after the archive has been put right.

**Cause.** An edge's patience was checked only between waves of runs.

**Fix.** It is also checked before each page of the manifest, and each group and page of a run. There it has a minute's grace, since a long search on a slow bucket gains only by the steps that end.
A lookup that is given up is an error, and never an empty result.

**What failed.** At first a whole page of transactions, of up to 256 runs, had to end within that time. By reading, a busy edge on a slow bucket could then have lost every page, and never ended a search.
An edge's page now ends after 18 s, and says where the next begins.

**Test.** `a_lookup_is_given_up_in_the_middle_of_a_run_or_between_pages`, `a_search_whose_deadline_has_passed_fails_and_takes_nothing_for_read` and `a_page_that_is_slow_ends_early_and_the_search_goes_on_from_there`.

**Cost.** An edge's search may fail if one wave of 16 runs takes over 45 s. Its caller has given up after 3 s. While the forged files are there lookups still fail, as they would if the files were removed. A command or a Python program has no limit, as an honest archive may be of any size.
