# A shard that has lost f machines waits if another process restarts together with the arbiter

**What is left of this is now [a stated limit](../decisions/remaining-stalls.md),** as it takes more than f failures.

Severity: stall. Status: closed on 2027-01-08 for 4f voters or more.

**Closed by [the replicated arbiter](../decisions/leases.md).** The proof below still applies to 2f+1 voters, of which f are down, and not yet dropped, when another restarts. The rest of this entry describes the old arbiter.

**How it shows.** Three replicas, two spares and etcd. `r2s0` and `spare1` are down. `r1s0` restarts while etcd elects a leader. `r0s0` has kept running, but the shard waits until one of the two is back, or for
`clockwork recover rebuild-configuration`, which then loses nothing. That breaks P23. It served at e3b3163, and came with Rule 21. With two replicas the same happens if one is down, and the spare restarts with the arbiter.

**Cause.** A process that has restarted since the arbiter was last sure speaks only for its disk. With the two that are silent, it could have made up an epoch.

## Why no safe fix exists

Take two runs. In both, `r0s0` and `spare0` have long heard nothing from `r2s0` and `spare1`, and hear nothing at all for the moment before the restart. In run A those two are destroyed, and `r1s0` and the arbiter restart with sound disks.
In run B they were only cut off, and in that moment begin an epoch with `r1s0` and answer a payment. Then `r1s0` and the arbiter restart with disks from before it, while the two are paused. That is two bad disks, which three replicas must survive.

Those that run have the same disks and get the same messages in both, since no answer waits for a process that is not a member. If they serve in A, they fork the shard in B. The old behaviour was that fork, which is worse.

**Test.** The scenario `rule-21-restart-beside-the-arbiter-while-two-are-down`, which is expected to fail.
