# The only replica that knew of an added spare went back with the arbiter

Severity: lost data. Status: fixed.

**How it showed.** [The model](../decisions/model-check.md) found it, and the simulator confirmed it. A cluster has no spare, and one replica is cut off. The other shares the arbiter's machine, and answers with a spare that is added.
That machine goes back to a snapshot with the old cluster file. Both replicas vouch, and neither has heard of the spare.

**Cause.** A process became eligible, and `min_copies` fell, if those that did not know of it were too few for an epoch. One that knows can forget.

**Fix.** A replica on the arbiter's machine is counted among those that do not know (Rule 21).

**Tests.** The scenarios `rule-21-lone-replica-goes-back-with-its-cluster-file` and `rule-21-lone-replica-beside-the-arbiter-goes-on-after-a-give-up`.

**Cost.** In that layout, a change of the cluster file takes effect while f processes are silent only after `recover give-up`.
