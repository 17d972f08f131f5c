# A replaced node waited for its own witness, and stopped the shard after a power cut

Severity: stall. Status: fixed.

**How it showed.** A spare had a place, the replaced node stood by, and another spare was gone for good. After a power cut the shard sometimes waited for that one.
The developer of [another fix](arbiter-goes-back-to-a-new-cluster.md) found it when that changed the timing of a scenario.

**Cause.** The replaced node starts with a blank replica and a witness. The witness may greet that replica before it has read its disk, and never speaks to it afterward.
The replica then reported for ever that it missed a standby, so the spare with the place was suspected (Rule 21).

**Fix.** A replica does not miss its own process. The others count that process only once both its parts have vouched, as before.

**Test.** The scenario `rule-21-standby-that-stays-away-is-not-awaited-after-a-power-cut`, of which one seed in four failed without the fix. No script forces that order within one process.

**Cost.** None.
