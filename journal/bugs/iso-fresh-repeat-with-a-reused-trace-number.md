# The repeat of a lost message is taken for an earlier one with its trace number

Severity: wrong money. Status: open.

**How it shows.** Within a day a terminal uses a trace number twice for one card and one amount, with no field 37 or the same one. The second message is lost. Its repeat gets the first one's approval, and moves nothing.
An 0121 is taken so whatever its amount. If the two are within 180 s and the second never arrives, `clear` also takes its row for the first, whatever their retrieval numbers, and reports `posted_before`.

**Proof that no exact fix is possible.** For the repeat: in a second history there was one purchase, and the network repeats it with a new time. The bytes are the same, and it must not be debited again.

**What was tried.** [It is refused](iso-trace-number-used-again-within-a-day.md) if its field 7 is over 10 s old, the ledger remembers the first, and that is over 180 s older. `clear` could compare retrieval numbers, which was not built.
Commit 5663576 debited the repeat once it had forgotten the first purchase, but then it debited true repeats twice too.

**Test.** `the_repeat_of_a_lost_sale_is_not_approved_as_an_earlier_one_with_its_trace_number`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
