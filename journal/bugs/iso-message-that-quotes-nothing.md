# A completion that does not quote its hold leaves it standing

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_a_completion_ends_all_of_its_hold_whatever_was_lost_or_comes_later` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** A 0200 or 0220 without field 90 is debited once, but its hold stays until it expires, and a clearing row that names the hold is posted as well, unless [field 37 has it declined](clear-misses-a-completion-that-quotes-nothing.md).

**Proof that no fix is possible without field 37.** A terminal holds 30.00, and then sends an 0220 for 30.00 that quotes nothing. In one history it completes the hold. In the other it is a second, offline sale, and
the hold's completion is yet to come. The bytes are the same, and the hold must end only in the first. Field 38 does not settle it alone: our codes are not unique, and the network gives its own, so the second sale may have the hold's.

**With field 37.** [It is fixed](iso-completion-with-its-holds-retrieval-number.md) for an 0220 that has the hold's retrieval number, and its amount, its approval code, or `06` in field 25. Any other, and any 0200, has the bytes of
a second sale from [a terminal that uses one number for all](iso-constant-retrieval-number.md), so the proof holds for those too. To link them was tried, and broke that terminal's purchases.
So does an 0220 that overtakes an 0100 of its own second, which may as well be the next purchase. [Its row is looked up](iso-row-of-a-hold-that-its-completion-overtook.md).

[After the row is forgotten](iso-completion-after-its-forgotten-row.md) it is fixed with an archive, with field 38 or `06`, or [while the row's name is kept](iso-posting-after-its-forgotten-row-without-an-archive.md). Without any of those, the ledger is the same as one whose row had another retrieval number, and there the 0220 is an offline sale.
To refuse both was tried, and ends the second posting. But it refuses, for half a year, every offline sale with field 37 on a card that has forgotten a row, so it was undone.
More memory only moves the bound, [as for repeats](iso-repeat-after-its-forgotten-row.md).

**Test.** `a_completion_that_quotes_nothing_ends_its_hold`, `a_debit_that_quotes_nothing_ends_the_hold_with_its_retrieval_number`, `a_hold_is_not_placed_after_a_completion_of_its_own_second_that_quotes_nothing` and `a_completion_that_quotes_nothing_is_known_without_an_archive_after_its_rows_name_is_dropped`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, are expected to fail.
