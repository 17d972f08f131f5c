# A split happened after `--cancel` had succeeded

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of splits.

**How it showed.** In two ways. A command that still ran took the cancellation for a setback, and began again. And a cancellation that came between the parent's seal and
its swap saw no split, succeeded, and was forgotten with the epoch.

**Cause.** The intent lived in the running command and in a replica's memory, and `--cancel` looked at neither.

**Fix.** The order at the voters is the only truth. `--cancel` closes it first, and succeeds only when the parent has begun a later epoch without a split, as a replica's
order lasts for one epoch. The splitting command reads the epoch, then the order, and asks for the split only in that epoch. So a request that was delayed across a
cancellation is refused. When the order is gone, the command withdraws whatever it has asked for, and fails. A repeat no longer orders a split that it has found ordered,
which could make a new order if the first command had just closed it.

**Tests.** `a_command_stops_when_its_split_is_cancelled`, `a_cancellation_ends_an_order_that_is_in_no_configuration_yet`, `splits/cancelled_split_happens_anyway.py` and
`splits/cancel_misses_a_split_that_is_being_sealed.py`.

**Cost.** A cancellation changes the epoch of every shard that has an unused reservation, and fails while such a shard cannot do so. The request that names an epoch needs
version 16. Under version 15 a command that stalls between its read and its request can still begin the split, and then withdraws it at its next look. A replica of 0.3
ends its epoch only if it prepares a split, so a cancellation with nothing to give up fails until it is upgraded.
