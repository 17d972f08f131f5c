# `rebuild-configuration` does not cope with an unfinished split

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools. Release 0.3 has both faults too.

**How it showed.** If all voters lose their disks as a split's recruits begin to copy, the command asks the operator to risk lost answers, although every
process runs with its folder. If the split had been cancelled while a recruit was down, the command succeeds, but that spare is `joining` for ever.

**Cause.** In the first case it takes the recruits for replicas that may have answered in a later epoch. In the second the spare waits for the child's record,
which nobody makes again.

**Fix.** None has been tried.

**Tests.** `found/rebuild_during_a_split_asks_for_a_risk.py`, `found/rebuild_forgets_a_cancelled_splits_number.py` are expected to fail. The first is a race,
and held in one run of two.

**Cost.** None.
