# A completion that quoted its 0100 was posted again after a row with its own name

Severity: wrong money. Status: fixed.

**How it showed.** A hold of 10.00 was followed by a 0200 for 11.50, which was declined. Its row had the fields of that 0200, and was posted. The 0200's 0220 then got `00`, and the card paid 23.00. The same
happened where the 0200 was lost, and to refunds. A tester of the clients found it on real processes, with no fault.

**Cause.** A posting that quoted something was looked for among the rows only under what it quoted. A capture was not looked for at all, and a `partial` row kept no name of a 0200.

**Fix.** Under the sixth rules it is looked for under its own name too, also as a repeat with a new time (`check_own_name` in `ledger/src/live_account/cleared.rs`). The names of forgotten rows send it to the archive,
which does the same. An 0220 that a final row has posted then ends the hold that it quotes, which the row could not.

**Test.** `test_a_completion_that_quotes_its_0100_is_not_posted_after_a_row_with_its_own_name` and the two tests after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** An 0220 that is `already_posted` takes one more request, and leaves a `close_hold` in the feed. Without an archive, [some are refused just after a large file](completion-is-refused-just-after-a-large-file.md).
[The hold stays after other declines](hold-after-a-declined-message-of-its-row.md). A later fix [knows a repeat whose row's name is dropped](repeat-quotes-its-hold-after-its-rows-name-is-dropped.md).
