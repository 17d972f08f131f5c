# A completion that quotes a lost increment leaves the hold standing

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_a_completion_ends_all_of_its_hold_whatever_was_lost_or_comes_later` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** Neither the increment nor its advice ever arrives. The 0220 is debited once, but the hold stays until it expires. The same goes for a forgotten increment that was not the hold's latest, without an archive.

**What was tried.** [It is fixed](iso-completion-quotes-an-increment.md) wherever the increment arrives, early or late.

**Proof that no fix is possible without field 37.** A terminal holds 30.00, and an 0220 then quotes an 0100 that we never get. In one history that was the hold's increment. In the other it was a second purchase.
The bytes are the same, and the hold must end only in the first. [Field 38 alone](iso-message-that-quotes-nothing.md) does not settle it.

**With field 37.** [It is fixed](iso-completion-with-its-holds-retrieval-number.md) where the 0220 has the hold's retrieval number and the approval code that we gave. Without that code it has the bytes of a second purchase from
[a terminal that uses one number for all](iso-constant-retrieval-number.md), so the proof holds.

**Test.** `a_completion_that_quotes_a_lost_increment_ends_its_hold`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
