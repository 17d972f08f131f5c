# `rebuild-configuration` forgot a split without asking the child's spares

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Found by** an independent test of the operator's tools on real processes.

**How it showed.** The voters were lost, and the parent's folders went back to before a split. The child's spares were only switched off. The command exited with 0, with no risk accepted and no notice in the archive. The parent then served the child's accounts without their payments.

**Cause.** A spare had to answer only if the newest known configuration involved it. But that configuration is the very thing in doubt, and one from before a split does not name the child's spares.

**Fix.** Every process that could be a member of the shard answers or is excused, as the runbook said. An excuse marks the configuration as rebuilt at a risk, and leaves the archive's notice. A process that answers only after the command has asked for the shards may have one that nobody named, so the command then asks to be run again.

**Test.** `testing/regressions/splits/rebuild_forgets_a_split_without_asking_the_childs_spares.py`.

**Cost.** In a cluster with spares, one dead process holds up the rebuilding of every shard of its pool until it is excused, and then each of them counts as rebuilt at a risk.

**What remains.** If the child's disks are excused or wiped too, [no process knows of the split](losses-that-no-process-can-see.md#rebuild-configuration-forgets-a-split).
