# A completion that does not quote its hold leaves it standing

Severity: wrong money. Status: open.

**How it shows.** A 0200 or 0220 without field 90 is debited once, but its hold stays until it expires, and a clearing row that names the hold is posted as well.

**Proof that no fix is possible without field 37.** A terminal holds 30.00, and then sends an 0220 for 30.00 that quotes nothing. In one history it completes the hold. In the other it is a second, offline sale, and
the hold's completion is yet to come. The bytes are the same, and the hold must end only in the first.

**With field 37.** [It is fixed](iso-completion-with-its-holds-retrieval-number.md) where the 0200 or 0220 has the hold's retrieval number. Two orders still post the row as well: the 0220 overtakes its hold, or comes after the ledger
has forgotten the row. Both need history to be searched by field 37, which was not built.

**Test.** `a_completion_that_quotes_nothing_ends_its_hold` and `a_completion_that_quotes_nothing_is_known_after_its_row_is_forgotten`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, are expected to fail.
