# The reversal of an increment that was never held lowers the first hold

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes. No release had it.

**How it showed.** With zeros in field 95, the reversal of a late increment of 20.00 lowered the first hold from 100.00 to 80.00, and the increment then got `94`. The reversal of a declined increment became an exception.
A reversal that an edge of release 0.5 had answered with `25` got `00` when it was repeated at a new edge, and moved money.

**Cause.** The fix for [a reversal that leaves 0](reversal-to-nothing-leaves-the-hold.md) took `nothing_to_reverse` for proof of a new step. An early reversal gets that answer too. We had recorded this as a cost, but it broke a promise that had held.

**Fix.** That fix is undone. A hold that stays too long frees itself, whereas one that is too low lets the money be spent twice.

**Tests.** `clearing/early_reversal_of_an_increment_lowers_the_first_hold.py` and `clearing/repeat_of_a_reversal_lowers_a_hold_after_the_edges_upgrade.py`.

**Cost.** The older bug is open again.
