# A repeat whose field 7 is over a day after its forgotten original's is a new payment

Severity: wrong money. Status: open.

**How it shows.** A 0200 is debited and forgotten. Over a day later its 0201 comes with a new field 7, and is debited again.

**What was tried.** [Within a day](iso-repeat-far-from-its-original.md) it is matched or refused, and beyond that it is refused while the original is remembered.

**Why the ledger cannot know.** In one history a terminal's sale of Monday is approved, and its repeat comes on Wednesday. In the other, Wednesday's sale has the same amount and trace number, and only its
repeat arrives. A ledger that has forgotten Monday has the same state and gets the same bytes. The first must not be debited, and the second must. Only refusing both is safe, and with no limit on the gap that would refuse
every repeat whose original was lost, for ever. An archive could tell the two apart by field 37, if it were searched from its start for each such repeat. That was not built.

**Test.** `a_repeat_is_known_over_a_day_after_its_original_is_forgotten`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
