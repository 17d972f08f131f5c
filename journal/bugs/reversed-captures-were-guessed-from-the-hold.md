# A hold that had found no room was taken for a reversed capture, and the other way round

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the first fix](plain-requests-beside-events-leave-a-wrong-hold.md) for reversed captures.

**How it showed.** An increment's advice of 500 found no room, after a shipment had used up the first authorization. It was never held, although release 0.3 held it with the next event. And if a reversed capture had taken all that
an advice had held, a message that lowered the hold by 100 raised it to 900.

**Cause.** A reversal took its capture out of the record without a trace. The first fix guessed at it from what the hold lacked, and from whether any authorization had been approved. A hold that is not open can lack money for either reason, or for both.

**Fix.** The record has the sum that reversals have taken back. The ledger gathers it from the captures' answers or notes, and an archive from their changes. A late request brings it in bytes that the earlier rules pass over,
so its sender need not know which rules are in use.

| Option | Why not |
| --- | --- |
| Mark each advice that has found no room | Those from before finalizing would have no mark, and a mark cannot divide a shortfall that has both causes. |
| Add a field to the record's own encoding | Release 0.3 would call such a late request invalid. |

**Cost.** Such a late request is 66 bytes longer. If its sender is of release 0.3 and the hold is not open, the capture is held again as before.

**Test.** `a_reversed_capture_of_all_that_an_advice_has_held_is_not_held_again` and `an_advice_that_found_no_room_is_held_later_and_a_reversed_capture_beside_it_is_not`. On real processes, in `testing/regressions`:
`advice_without_room_is_never_held.py` and `reversed_capture_of_an_advised_hold_is_held_again.py`.
