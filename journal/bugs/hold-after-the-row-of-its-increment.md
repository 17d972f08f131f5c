# A hold stays if its row has named another message of its purchase

Severity: wrong money. Status: open.

**How it shows.** An increment overtakes its 0100 and is declined. The row that names the increment is posted, and only then does the 0100 arrive. It holds its amount for a week. The purchase is debited once.
The same goes for a row that names a 0200 which overtook its 0100. A hold or a pending refund also stays if its completion is declined as `posted_otherwise` or `exceeds_hold` after its row. A tester's fuzzer showed these on real processes.

**Cause.** The row's request has only the name in the file. `clear` closes the hold that history links to that, but a hold that has yet to come cannot be closed. And a completion that only may be a row's must not end a hold that may be another purchase's.

**What was tried.** [It is fixed](row-and-completion-with-different-names.md) where the hold has come before the row, or the message that the row names is the next to come after it. `clear` could reverse the awaited hold instead of closing it. That was not built.

**Test.** The last case of `test_the_row_of_an_increment_ends_its_hold`, in `testing/end_to_end/test_clearing.py`, which is expected to fail.
