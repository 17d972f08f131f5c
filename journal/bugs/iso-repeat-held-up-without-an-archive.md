# A repeat with a new time can be debited again where nothing has a record of its original

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_an_edge_without_an_archive_refuses_a_forgotten_repeat_and_shows_a_forgotten_advice_to_a_person` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** A 0200 is debited and forgotten, and so are 16,384 later messages of its shard. Its 0201 has a new field 7, and reaches an edge with no archive over 10 s after that time: it was delayed or sent again as it was, or its sender's clock is slow. It is debited again.
With an archive, the same goes for such an original if it is over a day older than its repeat, and older than the archive.

**What was tried.** Every such repeat was refused. That [lost the advices of ordinary networks](iso-repeat-of-a-lost-advice-is-never-taken.md), which was worse. The ledger then got [the names of forgotten messages](iso-repeat-held-up-with-its-name-forgotten.md), which fixes it as far as they reach.

**Proof that the ledger alone cannot do more.** Its memory is bounded and the names that it can be sent are not, so two histories with different names lead to one state. Take a repeat whose original is in only one of them.
It must be debited in the one and not in the other, and the bytes are the same. Only a record that grows tells them apart, and that is what an archive is.

**Test.** `a_repeat_with_a_new_time_that_is_held_up_is_known_where_neither_its_name_nor_an_archive_is_kept`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
