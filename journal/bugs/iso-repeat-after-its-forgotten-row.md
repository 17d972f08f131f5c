# Without an archive, a repeat with a new time that is held up is posted after a row whose name is dropped

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_a_message_that_comes_after_its_row_is_not_posted_again` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** A sale's 0220 is lost. Its row is posted and forgotten, and so are over 5,000 later rows of its shard. Its 0221 then comes with a new field 7 to an edge with no archive, over 10 s after that time, and is posted too.
With an archive, the same goes for any such repeat whose row is [older than the archive](iso-posting-after-a-row-older-than-the-archive.md).

**What was tried.** It is fixed [for one that comes sooner](iso-fresh-repeat-after-its-forgotten-row.md), [while the row is remembered](iso-repeat-with-a-new-time-after-its-row.md),
[while its name is kept](iso-posting-after-its-forgotten-row-without-an-archive.md), and [with an archive](iso-repeat-after-its-row-in-part-or-late.md).
To refuse every such repeat beyond the names ends the second posting. But the repeat of a lost advice that keeps its time then gets `91` for half a year, on any card that has forgotten a row, so it was undone.

**Proof that the ledger alone cannot tell.** Its memory is bounded and the rows that it can be sent are not, so two histories with different rows lead to one state. Take a repeat whose row is in only one of them.
It must be posted in the other, and the bytes are the same. More memory only moves the bound. A record that grows is an archive.

**Test.** `a_repeat_with_a_new_time_that_is_held_up_is_known_without_an_archive_after_its_rows_name_is_dropped`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
