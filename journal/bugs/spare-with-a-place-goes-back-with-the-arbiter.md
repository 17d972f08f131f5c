# A spare that had a replica's place was believed after it went back with the arbiter

Severity: lost data. Status: fixed.

**How it showed.** A spare had replaced a node, and answered with that node as its witness while the other replica was paused. The spare's disk and the arbiter's then went back together, while the witness was out of reach.
The cluster file did not say that they share a machine. The paused replica and the spare caught the arbiter up to the old epoch. It was staged in the simulator.

**Cause.** Rule 21 doubted a restarted spare only while it had no place, or if the file put it beside the arbiter.

**Fix.** It also doubts one with a place while a replica is silent, or a standby that some replica has heard since its start.

**What failed.** To doubt it always would stop the shard after any power cut once the replaced node is gone for good. So two disks that go back together can [still go unseen](replaced-node-returns-unseen-and-two-disks-go-back.md) if the other replica has never heard the witness, and the file
gives them different machines. By that file they are two failures, which is beyond f.

**Test.** The scenarios `rule-21-spare-with-a-place-goes-back-with-the-arbiter` and `rule-21-replaced-node-that-never-returned-is-not-awaited`.

**Cost.** If such a spare and the arbiter restart together while a standby is down, the shard waits for that standby or for `recover rebuild-configuration`.
