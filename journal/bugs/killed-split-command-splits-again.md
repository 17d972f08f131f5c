# A split command that was killed at its end split again

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of the journal named it, and an independent test of the known limits staged it.

**How it showed.** The command's output was blocked, and it was killed and run again, as the manual says. The cluster ended with three shards for two.

**Cause.** It closed the order before it reported.

**Fix.** It reports first, and leaves the order open if the report could not be written.

**What no command can know** is whether a report that it has written was read. A repeat after that is a second split.

**Tests.** `a_split_that_was_never_reported_is_not_made_a_second_time`, and `known/killed_split_command_splits_again.py`.

**Cost.** None.
