# A shard waits although its retired replicas have every answer

**What is left of this is now [a stated limit](../decisions/remaining-stalls.md),** as it takes more than f failures.

Severity: stall. Status: fixed in part.

**How it showed.** The simulator's seed 902734 at 4d04477 wiped the only member of an epoch that answers nothing. The retired replicas had every answer, but the shard waited for an operator to accept a loss.
It waited just the same if that member was only down.

**Cause.** The next epoch needed a member's seal, or a member's disk in a cold start, since the members may have added to the log.

**Fix.** Such an epoch now logs nothing while it has a retired replica. Its cut is then known, and any replica that reaches it goes on (Rule 16).

**Tests.** The scenarios `rule-16-only-member-of-an-interim-epoch-stays-down` and `rule-16-interim-epoch-logs-nothing`.

**Cost.** A backup, or a reader of the feed that needs that shard to reach a later slot, waits until the shard answers again, as it does while the shard is sealed.

**What is left.** The shard still waits for an operator if no retired node reaches the cut. The entries before the cut are committed, and a reader of the feed may have seen them, so to go on without them is a loss
even if no gateway had an answer. And a retired replica that has restarted cannot show that it has every answer, for the reason in [this proof](destroyed-replica-and-a-restart.md).
`recover accept-loss` names those slots, and the shard goes on. The scenario `only-member-of-a-short-epoch-is-destroyed` is expected to fail.

**Why no safe fix exists.** The entries between the retired replicas' logs and the cut are on the member's disk alone. In one run that member is destroyed. In another it is only cut off, and has shown those entries to a reader of the feed.
The others have the same disks and messages in both, so if they go on in the first, they take back what the reader saw in the second. Only a person can say that the member is gone.
