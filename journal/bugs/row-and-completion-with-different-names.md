# A purchase was posted twice if its row and its 0220 had different names of one authorization

Severity: wrong money. Status: fixed.

**How it showed.** A tester of the clients found four forms on real processes, with no fault. In each `clear` exited with 0, and the 0220 got `00`.

- The row named the 0100. Then came an 0120 that quoted the 0100, and a 0220 that quoted the 0120.
- The row named an 0120 that had yet to come.
- The row named a lost repeat of the 0100, with a new field 7.
- A 0200 and its repeat were declined, the row named one of them, and the 0220 had the other's name.

Its fuzzer also showed that the row of an 0120 missed a completion which had quoted another copy of the 0100, and that a refund's 0100 which came after its row stayed pending.

**Cause.** A cleared hold had only the names that its hold had when the row came, and a completion was compared under one name.

**Fix.** Under the sixth rules all the names of a completion and its hold are compared with all those of a row, whatever their times within 180 s (`ledger/src/live_account/other_names.rs`). A cleared hold learns the name of an advice or
increment that quotes it. Such a completion gets `94`. History links the copies of an 0100 that an advice quotes, `clear` ends the hold whose lost copy a row names, and a refund that rows have credited is not made pending.
An advice or increment that a final row has named is `already_posted`, and the advice ends its hold. A refund is matched by its retrieval number and amount where its advice is lost.

**Test.** `test_a_completion_is_not_posted_after_a_row_with_another_name_of_its_authorization` and the eight tests after it, in `testing/end_to_end/test_clearing.py`.

**Cost.** A terminal that uses a trace number again within 180 s can have a late 0220 left to its own row. [Some holds stay](hold-after-a-row-that-may-be-its-own.md) until they expire. A forgotten row that found no hold takes one more name.
If the advice that links the two comes only after the completion, or never, and they have no retrieval number, [nothing shows that they are one](completion-after-its-clearing-row.md).
