# A replica with an empty disk joins another split

Severity: false report. Status: open. Date: 2027-01-10.

**Who found it.** An independent test on real processes, which followed two splits that ran at once.

**How it showed.** Two `shard split` commands ran at once. A replica of the first child lost its disk in the second after its birth, and came back as a member of another shard. Its own ran on one replica and a witness until `replace_after_millis`, though spares were free. Both splits exited with 0, `wait` failed, and `status` said that the erased disk still counted as a copy.

**Cause.** Both commands choose the same spares. Only its folder binds a spare to one shard, so a blank one takes the first shard that it hears of (`crates/router/src/members.rs`).

**Proposed fix, untried.** Replace at once a replica whose process reports that it has a place in another shard.

**Tests.** `splits/wiped_replica_joins_another_split.py` is expected to fail.
