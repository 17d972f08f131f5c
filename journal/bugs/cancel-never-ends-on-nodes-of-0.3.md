# `shard split --cancel` never ended while the nodes ran 0.3

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to the operator's commands.

**How it showed.** Once any split had been cancelled, the new command failed at every try until the nodes were upgraded.

**Cause.** The fix for [a cancelled split](cancelled-split-happens.md) waits for a later epoch. A node of 0.3 begins one only if it prepares a split.

**Fix.** If every member runs an older release, and still serves in an epoch that prepares no split, that has to do. A member that had taken an order to begin
would have sealed.

**Tests.** `upgrading/cancel_never_ends_on_nodes_of_the_previous_release.py`. The fix went when this release [stopped serving beside 0.3](../decisions/one-previous-release.md).

**Cost.** On nodes of 0.3, an order that is still on its way to a member can outlive `--cancel`, as it could before. Only the upgrade closes that.
