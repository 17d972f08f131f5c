# A retired witness that had missed a part of the log stranded its shard

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, as the rest of [an earlier bug](retired-witness-waits-for-a-destroyed-replica.md). An independent test staged it on real
processes.

**How it showed.** One of three replicas was destroyed. Its witness was paused until the logs had gone round, and the second witness was destroyed. Two
replicas, the first witness and all voters ran, and decided nothing for good.

**Cause.** The witness could neither continue its stretch nor drop it, as the silent machines might only be paused. It had no room for a replica, and the
members none for a backlog.

**Fix.** After `hung_after`, a short epoch *closes* the stretch: the configuration moves it to a list of its own, where it goes on counting in the chains of
Rule 18. The witness saves those entries in the files that it has for the feed's sake, and is then a standby like any other. A retired replica fetches them from
there. This needs version 16.

An earlier design had witnesses report two stretches, and was dropped because a proposer may go by any stale report. Here the swap comes first, and the witness
only obeys it, so no report and no manifest changes.

**Tests.** The scenarios `witness-without-room-is-the-last-spare` and `rule-18-closed-stretch-is-the-only-copy`, walks of the model of witnesses (`cargo xtask
model --only "closed stretches"`), and `known/retired_witness_without_room_stops_the_shard.py`.

**Cost.** The shard stops for a second, and for as long as the saving takes. The files take up to `witness_bytes`, which `init` sets aside if there is a feed. A
spare without that room still cannot stand in, and says so. The scrub does not read them, so a replica that finds one corrupt must copy a checkpoint.
