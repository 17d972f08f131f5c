# A fresh repeat was approved as a purchase of hours before, with only its trace number in common

Severity: wrong money. Status: fixed.

**How it showed.** Within a day a terminal used a trace number twice for one card and one amount, with no field 37. The second message was lost. Its repeat got the first one's approval and moved nothing, and its reversal gave the first one back.

**Cause.** Only [a repeat that seemed to keep its time](iso-trace-number-used-again-within-a-day.md) was refused, and none that an archive matched.

**Fix.** Copies that are over 180 s apart are one payment only if they have a retrieval number. Otherwise the later to arrive is refused, by the ledger and the archive alike, and so is a reversal that quotes it.

**Test.** `copies_without_a_retrieval_number_are_not_taken_for_one_payment_beyond_the_usual_span`.

**Cost.** A true repeat with a new time and no field 37 gets `94` after 180 s, and not its original's answer. Its original stands.
