# Without an archive, a repeat with a new time that is held up is posted after a row that is forgotten

Severity: wrong money. Status: open.

**How it shows.** A sale's 0220 is lost, and its row is posted and forgotten, which usually takes a week. Its 0221 then comes with a new field 7 to an edge with no archive, over 10 s after that time, and is posted too.

**What was tried.** It is fixed [for one that comes sooner](iso-fresh-repeat-after-its-forgotten-row.md), [while the row is remembered](iso-repeat-with-a-new-time-after-its-row.md), and [with an archive](iso-repeat-after-its-row-in-part-or-late.md).

**It is a trade-off, and no proof.** In a second history the row named another trace number, and the 0221 is a new sale's. Once the row is forgotten the two ledgers are the same, and get the same bytes.
To refuse both was tried, and ends the second posting. But the repeat of a lost advice that keeps its time then gets `91` for half a year, on any card that has forgotten a row, so it was undone.
The ledger could also remember each row for half a year, 26 times as long as now. That is the archive's work, and was not tried.

**Test.** `a_repeat_with_a_new_time_that_is_held_up_is_known_without_an_archive_after_its_row_is_forgotten`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
