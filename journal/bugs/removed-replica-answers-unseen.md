# A doubt overlooked a replica that was gone from the cluster files of those that vouched

Severity: lost data. Status: fixed.

**How it showed.** [The model](../decisions/model-check.md) found it, and the simulator confirmed it. Two of three replicas are cut off, and the third, which was retired, answers with both spares. The operator removes it from the files
of the two. They then catch an old arbiter up, since by their files only spares are silent.

**Cause.** A doubt counted as replicas only the members, and those with a place in some file that it heard of.

**Fix.** It also counts a removed replica while that is eligible (Rule 21). So that a dead one is not awaited for ever, the epoch that lets it go also ends its eligibility, once no file that the proposer hears of has it.

**Test.** The scenario `rule-21-removed-replica-answers-with-the-spares`.

**Cost.** If some process still had the old file at that moment, the removed replica counts as a silent one until [an epoch that follows the last such file](removed-replica-is-awaited-after-a-power-cut.md).
