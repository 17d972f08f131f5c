# How do the feed, the archive and backups learn of a child before they pass its cut?

**Answer.** From the very reply that takes them past the cut. A page of the feed names its shard's children, and counts only as far as its replica's epoch. The archive gives a child its track in the commit
that moves the parent's past the cut. A backup finds the splits in the entries that it copies. None of them asks the voters. Decided on 2027-01-08, and it stands.

## The problem

All three took the list of shards from the cluster file, which a split does not change. The parent's log goes on without a break, so nothing would have looked wrong: the feed would have lacked half of the parent's
accounts, a backup would have verified without them, and the archive would have called itself complete. `clear` and `exceptions` act on that claim.

## Where a reader learns of children

Only the last was built. The others were reasoned about.

| Option | Why not, or why |
| --- | --- |
| The operator edits the cluster file | A reader with the old file skips the child in silence. |
| Ask the voters | A reader's certificate may not, as configurations have the hash key. The feed would stop with the voters. And the answer must be newer than each page, so it takes a quorum's read for every page. |
| Ask a replica in a call of its own | The next page may come from another replica, which knows more. |
| Each block states its buckets, as the design said | It changes the blocks' layout, which every file and repair would have to read in two forms. A range shows that a child exists, but not its number. And a reader that starts after three splits must learn all three. |
| **Each page names the children** | Pages have named fields, so release 0.2 skips the new one, and no file changes. |

The first shards have every bucket, and a split hands its parent's to two shards. So a reader that adds each child before it passes the cut always waits for every bucket once, and need not count buckets.

A replica's files can be ahead of its configuration: one that has lost its place replays witnesses' entries, and a page is read some time after the configuration was. So the page has the replica's epoch too, and
the reader drops blocks of a later one. For the same reason a barrier is followed by a question to the same replica.

A bookmark's digest covers the shards whose cuts lie before its slot. Before the first split those are the shards that release 0.2 covered, so its bookmarks stay good.

The parent's thread starts the child's. Leaving that to the merge is the obvious way, and would stall: the merge may be waiting for an idle third shard, which only the child's changes would wake.

## The child's own files

A recruit writes no feed while it follows the parent, but a restart makes the parent's blocks again from the log. We first meant to delete the folder of the feed at the split. That would lose the child's own first
blocks after a crash, so the removal keeps whatever lies past the cut, and is repeated at each start. The removed part counts as dropped for lack of space, which all the repair code already knows not to fetch.

## The archive

| When the child's track begins | Result |
| --- | --- |
| When some archiver next lists the shards | In between, the archive claims time for which it lacks the child. |
| As soon as the split is known | An account's later changes can be archived before its earlier ones, and each claim about the child must look at all its ancestors. |
| **In the commit in which the parent passes the cut** | The child begins with a copy of the parent's track, and all else treats it as any shard. |

The price is that the child's accounts have no track until then. An edge waits 1 s for it, and then refuses late requests, even if the parent's track reaches far enough. We considered letting any track vouch whose
branch is in the child's lineage. But under rules 7 two idle shards can begin with the same empty entry, and so have a branch in common. The wrong shard's silence would give money back twice, so we refuse.

The manifest goes from format 5 to 6 with the first child, and a backup with children has format 10. Nothing changes before, so release 0.2 shares the archive during an upgrade.

## Backups and clear

A backup already follows each log to an entry at or after its slot, and that entry lists the splits. If one is news, the backup copies the child and chooses a later slot. Its read for each shard now names an account in the shard's first
bucket, as any other may have moved to a child that it has not heard of. A continuous backup can find children in the same way.

`clear` and `import` filed the lineage of an answer's account under the shard that had answered. After a split they compared a child's lineage with its parent's, and reported a loss.

## What was seen

`journal/data/readers-through-splits/run target/debug/clockwork FOLDER 3000` doubles one shard three times under 3,000 card requests a second, with a reader, two archivers and one backup after another. It had two cores of a shared
and very busy machine, and ran once with each build. [The results](../data/readers-through-splits/results.txt):

| | Each question searches the spares | Readers remember where a child is, and hang up on the rest |
| --- | --- | --- |
| Records, the same for the running reader, a later one and the archive | 133,629 | 135,142 |
| Backups that verify with all 20,000 accounts, in 1, 2, 4 or 8 shards | 10 of 10 | 10 of 10 |
| An idle archiver's sockets | 22 | 4 |
| Its CPU in 10 s | 910 ms | 630 ms |

A try with 16 shards and 30 spares on the same two cores made all its splits, but was too slow to reach the checks in 200 s. Nothing here was run at the peak rate.

We took out one rule at a time, and ran `split_readers` of the command-line tests. Without the feed's rule a bookmark was refused, and without the backup's, `--verify` found the missing child. A child's track that came 1.5 s late, and the old
`clear`, both passed at first, so we sharpened those tests. The archive then claimed a slot of which it had 25,750 of 26,181 changes, and `clear` reported a loss that had not happened.
