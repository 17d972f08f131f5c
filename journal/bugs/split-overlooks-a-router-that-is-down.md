# A split overlooked a router that was down

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of splits.

**How it showed.** A router with an old cluster file was restarting while the command checked. It came back, said that it served, and decided nothing for the child.

**Cause.** The check took silence for a good answer.

**Fix.** A split needs every router's answer, and waits for it as long as for any other process.

**Tests.** `a_split_waits_for_a_router_that_is_down`, and `splits/split_overlooks_a_router_that_is_restarting.py`.

**Cost.** A router that is gone for good must be moved or removed before a split.
