# A reversal that leaves 0 under a new step leaves the whole hold

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** An 0420 with field 95 = 0 under the new step `A02`, as the manual's table has it, got `25`. All 100.00 stayed held, and nothing was listed.

**Cause.** Many switches fill field 95 of a full reversal with zeros, so the edge took zeros for no field, and reversed the empty step.

**Fix.** The edge sends the reversal first, as before. If the step is an authorization after `A01` and has nothing to reverse, it is a new step, and the edge then lowers the hold by field 4. A repeat takes the same two answers again.

Lowering at once would have made a conflict of every increment's reversal that has such zeros. An exception would have left the documented message to a person.

**Tests.** `clearing/partial_reversal_to_nothing_leaves_the_whole_hold.py`, which has both meanings and a repeat.

**Cost.** Such a message takes two requests. If a switch reverses, with zeros in field 95, an increment that never arrived, the hold falls by that amount. If the increment was declined, the reversal gets `94` and is listed. No posted money is affected, and leaving the field out avoids both.
