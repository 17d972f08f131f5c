# A completion was refused for good on an account with over 262,144 holds and rows

Severity: stall. Status: fixed.

**How it showed.** A completion that needed the archive got `91` at every try, if its account had that many holds, postings of holds and rows in the time that is searched. A reviewer found it by reading.

**Cause.** The search kept all of them in memory, and so had a limit.

**Fix.** Beyond 16,384 of them it begins again, and keeps only those that may be the purchase's. It is repeated with the IDs and retrieval numbers that those lead to, until it finds no new one.

**Test.** `the_row_of_a_completion_is_found_among_more_changes_than_are_kept_in_memory`.

**Cost.** Such an account is read up to twelve times, usually once or twice, so [more of its first tries are refused](iso-first-tries-on-a-large-archive.md). The limit remains for the changes that share the purchase's retrieval number and merchant.
