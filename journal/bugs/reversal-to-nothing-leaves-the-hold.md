# A reversal that leaves 0 under a new step leaves the whole hold

Severity: wrong money. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it shows.** An 0420 with field 95 = 0 under the new step `A02`, as the manual's table has it, gets `25`. All 100.00 stay held until the hold runs out, and nothing is listed. No posted money is affected, and reversing `A01` ends the hold.

**Cause.** Many switches fill field 95 of a full reversal with zeros, so the edge takes zeros for no field, and reverses the empty step.

**What was tried.** The edge lowered the hold by field 4 if the step had nothing to reverse. We undid that, since it [lowered sound holds](early-reversal-lowers-the-first-hold.md).
The two messages are the same bytes: one lowers a hold to nothing, and the other reverses an increment that has not arrived. Listing each for a person would also list every such reversal of a declined increment.
A fix needs the switch to say which it means.

**Test.** `clearing/partial_reversal_to_nothing_leaves_the_whole_hold.py`, which is expected to fail.
