# One failure in a short epoch released two replicas

Severity: lost data, in the model only. Status: fixed. Date: 2027-01-09.

**Who found it.** Walks of the model of witnesses, once they began with two witnesses that had stood in one after the other. They were added for [closed
stretches](retired-witness-without-room.md), which 300,000 walks from the usual start had hardly reached.

**How it showed.** Of three replicas two were retired. A short epoch had the third and a witness, and a cut beyond the last answer. The witness's disk lost that
last entry, and the next plan released both retired replicas. After one failure of the two allowed, the shard counted on one disk.

**Cause.** A replica is released if its chain ends before the last entry that may have been answered. In a short epoch that was the cut, as long as any chain
reached it, even through a single witness. That code is older than closed stretches, and a short epoch for a recruit probably leads there too. We did not stage
that.

**Fix.** Entries in a gap of either kind no longer count as answered for this purpose. Longer walks then showed that a silent replica may have answered some of
them, so one that was a member then is not released either.

**Tests.** `one_failure_in_a_short_epoch_does_not_release_two_replicas`. The second case takes `cargo xtask model --only "2 failures, closed stretches" --walks
30000`.

**Cost.** After such a failure the shard needs witnesses that close the gap, the retired replicas, or a recruit.
