# A restored shard answered while only one replica had its accounts

Severity: lost data. Status: fixed.

**How it showed.** A tester of the operator's tools found it on real processes at d9d9461a, in three runs of three. One folder of a shard was restored, which the guide calls enough. The shard answered at once, with a spare as
its witness, while the other replica copied. One destroyed disk then stopped it for good, and a new restore would have lost the payments since.

**Cause.** A restored cluster looks like one after a power cut. The folder that was never restored counted as a destroyed disk, so the shard began with its one failure used up.

**Fix.** A restored configuration says that it awaits replicas. No witness becomes a member until an epoch has had `min_copies` replicas. An epoch with fewer answers nothing, and only lets the others copy.

**Test.** `a_shard_that_is_restored_into_one_folder_answers_only_once_two_replicas_have_it`.

**Cost.** Such a shard answers only after the copy. Restoring every folder avoids the wait. A configuration has a new field, so the arbiter's records have format 9.
