# A repeat was approved as an earlier purchase with its trace number

Severity: wrong money. Status: fixed.

**How it showed.** A terminal used a trace number twice in a day for one card, with no field 37. The second purchase's first copy was lost, and its repeat got the first one's approval and was not debited. As an 0221 with another amount, it replaced the first one's amount.

**Cause.** Repeats had come to be matched up to a day apart by their names alone.

**Fix.** Beyond 180 s, such a repeat is refused with `94` if its field 7 is over 10 s old, as it then seems to have its original's time.

**Test.** `a_repeat_that_keeps_its_time_is_not_approved_as_an_earlier_purchase_with_its_trace_number`.

**Cost.** A true repeat with a new time that is held up gets `94`, and not its original's answer. A fresh one, an 0121, and one that an archive matches [are now refused too](iso-trace-number-used-again-after-three-minutes.md).
