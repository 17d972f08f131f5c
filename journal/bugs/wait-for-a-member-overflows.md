# The count of slots that a frame has waited could overflow

Severity: stall. Status: fixed.

**How it showed.** By reading only. A frame that waited for another member for 49 days would have stopped the process.

**Cause.** `slots_waited` has 32 bits, and grew in every slot.

**Fix.** It saturates.

**Test.** `a_wait_of_more_slots_than_can_be_counted_stays_at_the_most`.
