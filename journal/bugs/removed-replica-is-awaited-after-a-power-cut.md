# After a power cut a shard waited for a replica that had been removed

Severity: stall. Status: fixed.

**How it showed.** The third replica was removed, and the spare got the new cluster file only after that replica had left. At any later time the power failed, and all came back with sound disks. The arbiter stayed in doubt
for want of the removed replica. It was staged in the simulator, where 422b011c resumes.

**Cause.** A doubt [counts a removed replica](removed-replica-answers-unseen.md) while that is eligible. It stayed so if some file still had it when it left, and a sound shard may have no further epoch for months.

**Fix.** The members end their epoch once no file that they hear of has such a replica, and the next one drops it.

**Test.** The scenario `rule-21-removed-replica-is-not-awaited-after-a-power-cut`.

**Cost.** Such a removal takes one more change of epoch.
