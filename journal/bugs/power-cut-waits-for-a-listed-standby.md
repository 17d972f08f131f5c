# After a power cut a shard in which a spare has a place waits for a standby

Severity: stall. Status: closed on 2027-01-08 for 4f voters or more.

**Closed by [the replicated arbiter](../decisions/leases.md).** No standby is listed any more. With three voters the shard still waits if the machine that stays away has one of them. The rest of this entry describes the old arbiter.

**How it shows.** A spare has taken the place of a node, which has returned as a standby. Everything loses power, and all but that standby come back with sound disks. The shard waits for it, or for `clockwork recover rebuild-configuration`.
So it does if the standby had died less than `replace_after` before, or cannot reach the arbiter. That breaks P27. It was staged in the simulator, where 422b011c resumes.

**Cause.** It is the cost of [a fix for lost data](two-disks-go-back-and-a-replica-restarts.md). A restarted spare with a place is doubted while a standby that the configuration lists is silent.

## Why no safe fix exists

Take two runs, in which `r0s0` and `spare0` have the places, and `r0s0` hears nobody for a moment before the power cut. In run A nothing happens in that moment, and `r1s0` does not come back. In run B, `spare0` begins an epoch with `r1s0` as its witness,
and answers a payment. Then it and the arbiter, which may share its machine, come back with disks from before that, and `r1s0` is out of reach.

Those that run have the same disks and get the same messages in both. If they serve in A, they fork the shard in B. That fork was worse, so the fix is kept.

**Test.** The scenario `rule-21-listed-standby-dies-in-a-power-cut`, which is expected to fail.
