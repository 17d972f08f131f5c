# `clear` declined a sound row because of another row of its own file

Severity: wrong money. Status: fixed.

**How it showed.** A tester of the clients found two forms on real processes. Each left a row unposted for good, with exit code 1.

- A file had two equal refunds of one purchase in different batches, and its run was killed between them. The next run declined the second.
- A hold's final row was applied before its `partial` row. A pause or a kill of a replica brought that about for 2 or 3 of 20,000 holds.

**Cause.** A resumed run took its own file's earlier rows for an earlier file's. And the ledger declined any posting after a final row, although the rows of a batch may be applied in any order.

**Fix.** A posting's ID tells which row of the file it was, and such a posting is passed over (`clear/matches.rs`). Under the sixth rules a cleared hold remembers its file, and does not decline that file's parts.

**Test.** `test_a_part_is_posted_after_the_final_row_of_its_own_file_and_of_no_other` and the test after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** A cleared hold takes 9 more bytes in a checkpoint. A part that comes in a later file than its final row is still declined.
