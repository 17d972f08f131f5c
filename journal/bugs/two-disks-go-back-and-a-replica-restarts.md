# The arbiter and a spare with a place went back together, unseen by a replica that had restarted

Severity: lost data. Status: fixed.

**How it showed.** As in [an earlier case](spare-with-a-place-goes-back-with-the-arbiter.md), the spare had answered with the replaced node as its witness. Its disk and the arbiter's went back while that witness was out of reach.
But the other replica had restarted too. It and the spare caught the arbiter up to the old epoch. It was staged in the simulator, with a cluster file that gives the spare and the arbiter different machines.

**Cause.** A replica knew only in memory which standbys it had heard.

**Fix.** While a spare has a place, the configuration lists the shard's standbys, so every replica has them on its disk. A restarted spare is doubted while one of them is silent (Rule 21). A standby leaves the list once it has been away for `replace_after`.

**Tests.** The scenarios `rule-21-two-disks-go-back-and-a-replica-restarts`, `rule-21-standby-that-stays-away-is-not-awaited-after-a-power-cut` and `rule-21-standby-that-one-replica-does-not-hear`.

**Cost.** Such a shard changes its epoch when a standby comes, and when one has stayed away. If a standby does not come back from a power cut, it waits for that standby or for `recover rebuild-configuration`. The configuration has a new field.

**What is left.** A standby that [the other replica never heard](replaced-node-returns-unseen-and-two-disks-go-back.md) is in no list.
