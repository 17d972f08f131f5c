# Purchases that share both a trace number and a retrieval number are taken for one after a lost message

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_a_trace_number_that_is_used_again_names_no_earlier_purchase` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** A terminal gives every message the same fields 11 and 37, so only field 7 tells two purchases of a card apart. A tester's random purchases had wrong books or answers on 24 to 57 of 150 cards, and on none at e3b3163.
Every pair of 21 kinds of purchase was then tried, 30 s and 600 s apart. With different amounts, all are right if the first message of the second purchase arrives. These are not:

| The second purchase | Is taken for | The other history with the same bytes |
| --- | --- | --- |
| loses a message, whose repeat arrives within a day of the first | a copy of the first one's message. It gets that one's answer or `94`, or replaces its amount if it is an advice. | There was one purchase, and [the repeat has a new time](iso-fresh-repeat-with-a-reused-trace-number.md). |
| loses its 0100 within 180 s of a first hold that had a repeat or an advice, and is completed | the first hold's completion, and ends that. | The lost 0100 was another copy of the first hold's message, with a new time. |
| has the first one's amount, and is an 0220 that quotes nothing known | the first hold's completion. It ends that hold, or gets `94` after its row. | [It is that completion](iso-retrieval-number-used-again.md). |

**Proof that no fix is possible.** In each row the other history sends the same bytes at the same times, and there the two must be one purchase. Not to match them [debits or holds that purchase twice](iso-repeat-far-from-its-original.md).
To refuse both would refuse every repeat with a new time whose original arrived. ISO 8583 has the trace number for telling messages apart, so the other history is the one that is served.

**What was tried.** One more case of the survey had other bytes, and [is fixed](iso-repeat-taken-for-a-sale-before-its-hold.md).

**Test.** `crates/edge/src/iso8583/purchase_tests/constant_numbers.rs`, where `the_repeat_of_a_lost_offline_sale_is_not_taken_for_the_advice_of_an_earlier_sale` and `the_completion_of_a_lost_hold_leaves_an_earlier_one_that_was_repeated` are expected to fail.
