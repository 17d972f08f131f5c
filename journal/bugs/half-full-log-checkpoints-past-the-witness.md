# One lost feed left a hole where a half full or corrupt log forced a checkpoint

Severity: lost data. Status: fixed.

**How it showed.** The only member replica lost its witness, and began an interim epoch for a recruit. That committed its last entries, which no other disk had. Its log was half full or corrupt,
so it took a checkpoint after them. It then lost its feed before the recruit had fetched that. The shard became whole again and its balances were right, but no feed had the changes of those entries.
The developer of [an earlier fix](interim-epoch-checkpoints-past-the-witness.md) found it, as what that fix left, and staged it in the simulator. A half full log took one of 128 KiB, an eighth of the least that a cluster file allows. Corruption does it at any size.

**Cause.** The recruit copied that checkpoint, and so never applied those entries.

**Fix.** In a shard with a feed, an interim epoch *holds back* the entries after its gap (Rule 18). They stay in each log's tail, as if their fate were open, until an epoch has them on enough machines.
So any checkpoint may be taken, and stops short of them. Three things follow from that:

- No checkpoint frees the log behind them, and each change of epoch takes space. Once a replica's log is full, its manifest takes an interim epoch's configuration instead. The seal is left out, as that epoch has logged nothing.
- A joiner commits them if its log has no space to reach the cut otherwise. So does a listed node that is short of the cut, if the configuration has forgotten their epoch: a restart would drop them, although a proposer may list it with them.
- A witness commits its own once a source has committed beyond its end, so that it saves them for the feed before it skips.

**Tests.** The scenarios `half-full-log-checkpoints-past-the-witness`, `corrupt-log-checkpoints-past-the-witness`, `corrupt-part-checkpoints-past-the-witness`,
`recruit-outlives-the-only-feed-of-an-interim-epoch`, `interim-epochs-fill-the-log` and `recruit-has-no-space-to-hold-entries-back`. The model of witnesses has the rule, though not the feed: `holding_entries_back_costs_no_copy`.
The third point above was found by reading, and has no test. `recruit-checkpoints-past-both-witnesses` has three copies, and passes without the fix too, as the recruit's own witness has the entries.

**Cost.** Readers of the feed get those changes only when the interim epoch's gap has closed. Corruption in the log behind the last committed entry is not repaired until then, since no checkpoint may pass it.
A member that restarts with such a log is damaged, and if nobody has fetched its last entries [the shard waits for an operator](only-member-of-a-short-epoch-is-destroyed.md). No format changed.

**What failed.** The first attempt began no checkpoint for a half full log. A run of epochs then filled it for good, and that was undone.
A review of this fix found that it looked for a forgotten epoch only in a log's last entry, and only on retired nodes, although a member that was refilled can be listed by its report too.
Its scripts also met [an older bug](former-members-drop-what-the-feed-needs.md).
