# A drain waited for ever beside a standby from another shard

Severity: stall. Status: fixed.

**How it showed.** It was found by reading, and staged in the simulator. A replica began to drain as the spare died. A replaced node of another shard stood by, but the replica stayed, for want of `min_copies`. Payments went on.

**Cause.** That node may stand in only once an epoch has announced it (Rule 21). No epoch was ended for that while a member drained, so that the member would not go before its gateways had moved. Each waited for the other.

**Fix.** A drain holds the announcement back only if the standbys that are eligible already could let the member go.

**Test.** The scenario `rule-21-drain-needs-a-node-of-another-shard`.

**Cost.** Such a drain takes one or two more changes of epoch.
