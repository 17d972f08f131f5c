# A node on an empty folder let its shard go on from an older disk

Severity: lost data. Status: fixed. Date: 2027-01-09.

An independent test of the stated limits found it. After a total outage, one replica came back from a snapshot, and the shard rightly waited for the other. That node started before its disk was mounted.
The shard went on by itself, and approved the same 1,000 a second time. No disk had been destroyed.

**Cause.** A cold start (Rule 10) waited for every member's *report*, and "I have nothing" was one. But an empty folder says nothing of the disk that the member had. [The standbys' evidence](old-disk-beside-an-empty-one.md) lags by a second, and is missing if the spare starts last.

**Fix.** A cold start waits for every member's *own folder*. A member on a blank folder, on one that was filled during the epoch, or on one from before the epoch is awaited like a silent one, and only `recover accept-loss` does without it.
A damaged folder is the member's own, and waiting would bring nothing, so the shard still goes on beside that. If the operator gives up only such folders, the cold start is the ordinary one and keeps its retired copies. It is recorded as a risk, for readers of the feed.

The simulator now has an operator who takes that step, and its checks excuse no answer for it. That found a second bug at once. `accept-loss` went on from a retired replica that had yet to hear the witness with the rest of the log, although that witness answered the command.
The command now compares the two logs itself.

**Rejected.**

- Waiting for the standbys. Their word lags, so a payment just before the outage would still be lost.
- Refusing to start on a missing folder. An unmounted disk leaves an empty mount point, and a new disk must be able to rejoin a running shard by itself.
- Recording an ordinary accepted loss. That releases every retired copy, which a shard with three replicas still needs.

**Tests.** The scenario `rule-10-empty-folder-is-no-new-beginning`, `a_cold_start_does_without_a_members_own_folder_only_by_the_operators_leave`, and `testing/regressions/known/empty_node_lets_a_shard_go_on_without_its_answers.py`. `witness-is-not-scrubbed` showed the second bug.

**Cost.** If all of a shard's members restart and one has lost its folder, the shard waits for a command. So does the runbook's repair of replicas that disagree. A damaged folder is told from a blank one by a new standing in version 16, so until finalizing it needs the command too.
