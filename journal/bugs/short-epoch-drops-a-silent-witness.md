# A short epoch released a witness that had the third copy of an answer

Severity: lost data. Status: fixed.

With three replicas, one was retired and a witness stood in. One member replica answered a payment whose commit the other never heard of. That other was then left alone, and began an epoch that answers nothing, to name a recruit.
It released the witness, so the answer was counted on two machines, and the loss of those two could lose it. The model found it once it had replacement, and a scenario then showed it.

**Cause.** A retired witness was kept only if it was known to have something after the floor. For a silent one that goes by the proposer's last commit, which may be short of the last answer. Any other epoch makes new copies up to its cut.

**Fix.** A short epoch keeps a silent witness listed whenever its cut is past the floor.

**Test.** The scenario `rule-18-short-epoch-keeps-a-silent-witness`, and the model with `ShortEpochDropsSilentWitness` planted.

**Cost.** Such a witness cannot skip ahead until the next epoch.
