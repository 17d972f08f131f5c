# A joiner whose copy outlasted its source's log copied for ever

Severity: stall. Status: fixed.

**How it showed.** With a log of 4 MiB and 20,000 requests a second, an emptied replica with a slow disk was still joining after 45 s and 31 copies. At e3b3163 it served after 3 s.
A recruit began again in the same way, although its witness had every entry that it needed.

**Cause.** This came with the fix of [slow-copy-stops-payments](slow-copy-stops-payments.md). A joiner may delay requests but not have them refused, so its source's log went round before the copy was done.
The source then took away both the entries and the checkpoint.

**Fix.** The source moves the entries that a joiner needs out of the ring, into a backlog of files, and serves those as a longer log. That slows no request. If it has no room for them and a witness has those entries, it keeps just the checkpoint,
and the joiner goes on from the witness. Only without either is the shard throttled as before. A copy that ends just too late now counts as lost too, where it used to set the throttle back to nothing.

**Tests.** The scenarios `joiner-never-catches-up`, `backlog-serves-two-joiners-through-new-epochs` and `recruit-outlasts-its-sources-log`, `backlog.rs` in the storage crate's tests, `joiner_never_catches_up.py` and `recruit_never_catches_up.py`.
The four scenarios of the throttle and of pins now say `--backlog-bytes 0`, without which they would no longer reach their bugs.

**Cost.** While a slow copy lasts, the source writes its entries twice, and they may take up to half of its disk's free space.

**What failed.** At first a source did one job for its backlog at a time. Removals then crowded out the writes while a joiner fetched, and the shard was throttled.

**What no fix can do.** The entries must be kept somewhere. If [no disk has room](recruit-of-a-source-without-room.md) for them, or the joiner applies them more slowly than they come, it gets in only when the load falls. The alternative is to refuse payments.
