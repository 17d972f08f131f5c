# A cancelled split command advised a repeat, which split a shard again

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to the operator's commands.

**How it showed.** Of two splits one had happened when `--cancel` ended the other. The first command said to run it again, and the cluster then had five shards,
not four.

**Cause.** The fix for [a cancelled split](cancelled-split-happens.md) made the first command stop, but left its advice. `--cancel` closes the orders of
finished splits too, so a repeat makes new ones.

**Fix.** A command advises a repeat only while all its orders stand. Otherwise it says that a repeat would split again.

**Tests.** `a_command_stops_when_its_split_is_cancelled`, and `splits/repeat_of_a_partly_cancelled_split_splits_twice.py`.

**Cost.** None.
