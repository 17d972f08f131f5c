# After a power cut a shard waits for a node that is no member

Severity: stall. Status: closed on 2027-01-08.

**Closed by [the replicated arbiter](../decisions/leases.md).** The voters need no word of any node. With only 2f+1 voters the shard still waits if the absent machine has a voter that has not been dropped. The rest of this entry describes the old arbiter.

**How it shows.** A node is dead, and a spare stands in for it as a witness, or has its place and shares the arbiter's machine. Everything then loses power, and all the last members come back with intact disks. The arbiter stays in doubt until that node
is back, or until `recover rebuild-configuration`, as `status` says. Both cases were seen on real processes. Before [Rule 21](old-arbiter-forks-the-shard.md) the shard resumed by itself, as P27 promises.

**Cause.** The spare's disk may have gone back with the arbiter's, as one failure. The spare may then have answered with the absent node in an epoch that both have forgotten. For the same reason a shard in which a spare has a place
waits for [a standby that was there](two-disks-go-back-and-a-replica-restarts.md) until the power cut.

**What failed.** Believing the spare forked the shard in `rule-21-member-spare-goes-back`, where every process sees just the same. A spare with a place on a machine of its own is believed.

**Test.** The scenario `rule-21-power-cut-after-a-replacement`, which is expected to fail.
