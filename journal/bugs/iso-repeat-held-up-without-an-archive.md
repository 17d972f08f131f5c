# Without an archive, a repeat with a new time that is held up can be debited again

Severity: wrong money. Status: open.

**How it shows.** A 0200 is debited and forgotten, which takes over 120 s. Its 0201 has a new field 7, and reaches an edge with no archive over 10 s after that time: it was delayed or sent again as it was, or its sender's clock is slow. It is debited again.

**What was tried.** Every such repeat was refused. That [lost the advices of ordinary networks](iso-repeat-of-a-lost-advice-is-never-taken.md), which was worse.

**Why the ledger cannot know.** In one history the sale was approved ten minutes ago, and in the other it is new and its first copy was lost. A ledger that has forgotten ten minutes ago may have the same state, and gets the same bytes.
Only a record of the day's names tells them apart, and that is what an archive is. A filter of names in each account would do so most of the time, but an account's row is full, and that was not built.

**Test.** `a_repeat_with_a_new_time_that_is_held_up_is_known_without_an_archive`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
