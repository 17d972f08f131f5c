# How does a backup keep up with the cluster, and restore any moment?

**Answer.** A follower outside the cluster writes each shard's log to a place in immutable files whose names say how they join, and adds a checkpoint whenever the log has outgrown the last. A moment is one slot for all shards.
Decided on 2027-01-10. It stands, and builds on [the full backup](backup.md).

## The problem

We tried a disaster as an operator would: take a backup, post 80.00, block a card, open an account, lose the cluster, and restore. The money was back, the card was unblocked, the account was unknown, and every
gateway's certificate was refused. In another trial the archive lacked one change that the backup had, and that turned the clearing rows of all ten sales which the ledger had forgotten into `too_old` exceptions.
A backup that is under a second old is nearly always ahead of the archive, so that would have become the usual case.

The peak writes about 9 TB of log a day. At four files a second a shard has 2.4 million files after a week, even if it is idle.

## The options

Only the chosen ones were built. The others were judged on paper.

| Question | Option | Result |
| --- | --- | --- |
| What is kept? | Frequent full backups, as before. | Each copies everything, and all since the last is lost. |
| | The archive's changes on top of a full backup. | The feed has no profiles and no remembered requests, so a retry could be applied twice. |
| | **Checkpoints and the log.** | A replay is what a node does anyway, and the log's records check it (Rule 4). |
| Who keeps the log for a slow follower? | The nodes, as for a joiner. | A dead follower would stop payments. |
| | **Nobody.** | The backup gets a gap, and an alert says so. |
| How are files found? | One manifest that is rewritten. | It grows with the backup's age, and two followers can overwrite each other's. |
| | List every segment. | A bucket lists 1,000 names a call, so one shard's week takes 2,400 calls. |
| | **Volumes of 1,000 segments, with a summary each.** | A week is about 5,000 names for each shard. Small segments are packed when their volume closes. |
| How does a child begin? | With a checkpoint of its own. | No moment can be restored while that is copied, which takes minutes at full size. |
| | **Its first volume names its parent's.** | A split leaves no gap. A restart of the follower uses the same link. |
| How are parts shared? | By hash, in one folder. | To remove one base, expiry must read every base's list. At the peak that is a thousand lists. |
| | **Only with the previous base, where they lie.** | Expiry reads the lists of a base's neighbours. |
| What is a cut? | A manifest that names files of the continuous backup. | Expiry and packing must spare them, and no tool can move it alone. |
| | **A copy.** | It costs a copy, but a restore needs none: `--at-slot` gives every machine the same cluster, as the new cluster's digest covers only the slot and where each log ends. |
| Which history has a slot after an accepted loss? | The one that the cluster went on with. | It exists only if the new base happens to be old enough, so a slot's meaning would change as files arrive. |
| | **The older one.** | A slot never changes its meaning, and the lost answers can be got back. |
| How does `status` learn the latest moment? | It reads the place. | It needs a new key in the cluster file and the bucket's keys, and the status page cannot do it. |
| | **The follower tells a few nodes.** | It needs no setting. A node forgets it when it restarts, so the follower has metrics too. |

We left out taking each shard to its own end when one is down. That is no moment of the ledger, and it would break transfers between shards.

## Filling the archive

The restore replays each shard from a base before the archive's end, and makes the feed's blocks again. It writes the archive's files on the way, and commits them at the end, because only then have the
replayed results been checked and the two histories compared. The follower keeps a base from before the archive's end for this, and a cut starts from that base.

## Keeping the gateways' certificates

| Option | Result |
| --- | --- |
| Keep the cluster's ID. | Old folders and the archive could not tell the two clusters apart. |
| Name the old cluster in all new certificates, and revoke the old nodes. | Gateways need no new file. But a node that the copy of the authority has not heard of gets in, and a gateway still pays into an old node that comes back. |
| A second certificate on each router, chosen by the name that the caller asks for. | Gateways still pay into old nodes, and every listener needs two sets of credentials. |
| **A line in `authorities.pem` that moves the old gateways and issuers to the new cluster.** | Gateways need the new public files, which they get with the new addresses. They then refuse old nodes by name, with no revocation. |

## What we got wrong

- A base first offered every slot after its own. A new cluster's first checkpoint has slot 0, so the backup claimed to reach back to 1970, and a time before its start was answered with a slot that had an empty ledger. A base now offers moments from its next entry on.
- Expiry first asked only that the cluster's wall clocks and the follower's agree. One bad time server moves both, and a leap of eight days would have removed the whole week. The count of slots must now agree too, and the follower's clock runs on from its start.
- The nodes first logged every stream of a feed's reader. An archiver opens one every second to see whom it reaches, which made 54 to 110 lines a minute on each node.

## What was measured

One run of the dev profile, on 32 cores that other work kept at a load over 100. It had two shards of two replicas, a folder, `--keep 20s`, and `load --accounts 100000 --gateways 4 --rate 100000 --seconds 45`.
The age of the latest moment was read from the follower's metrics 7 times a second.

| | |
| --- | --- |
| Age of the latest moment | 0.41 s at the median, 0.66 s at p99, 0.78 s at most |
| The follower | 0.06 cores, and 62 MB at most |
| Restoring 4.3 million remembered requests, with the archive filled | 4.6 s |

### At the peak

These ran on one virtual machine of 32 cores, with the follower on it too and its place in memory. The build was that of "Let a killed restore be repeated, and the archive return to a restored cluster".
The command was `testing/harness/scripts/backup-under-load PROGRAM PLACE -- --rate 3000000 --seconds 15 --accounts 20M --history-share 0.01`, in turn with `bench` alone.

| In this order | Servers' cores | Of those, for bulk disk work | p50 and p99 in ms | Stolen seconds |
| --- | --- | --- | --- | --- |
| No follower | 10.96 | 0.28 | 18, 53 | 62 |
| Follower | 10.77 | 0.55 | 29, 111 | 87 |
| Follower | 10.77 | 0.36 | 23, 77 | 78 |
| No follower | 10.86 | 0.28 | 20, 50 | 68 |

The servers' cores did not rise, and the threads that read the log took 1 to 2.5% of them more. But p99 was worse with the follower in both pairs. The host took four to six cores throughout, and more in those two runs, so they
cannot tell the follower's part from the host's. **That the follower leaves p99 alone has not been shown.** It needs a quiet host, and the follower on another.

One run had 80 million accounts for 180 s, with `--follow='--keep 30s'`. Its servers took 11.6 cores, with p99 62 ms, and it has no run to compare with.

| | |
| --- | --- |
| Age of the latest moment, while the nodes ran | 0.23 to 0.31 s at the median of each 15 s, and 0.97 s at most |
| The follower | 0.5 cores, and 1.4 at most. Its memory rose from 56 to 99 MB, so this run was too short to show that it is flat. |
| `restore --dir`, from 21.7 GiB of which most was in the page cache, with 567 million remembered requests and no archive | 146 s, and 350 s of CPU |
| Its stages | Load and replay 47 s, move into the new shards 38 s, write 44 s, load again 16 s |

Ten minutes of load were not run. The replay took 5 s for each GiB of a shard's log, so ten minutes without any new base would add about two minutes. Filling an archive replays the log once more.

### Does the follower's memory grow?

It crept up, and most of that was the allocator's. Each segment is written by a new thread, glibc gives threads up to eight heaps for each core, and each heap stays as large as it has ever been.
So every burst raised some heap for good. The follower now asks for one heap.

Three followers with `--keep 30s` followed one `dev` cluster of two shards for 15 minutes, under `load --accounts 1000000 --gateways 4 --rate 100000`. They were the test build of e5a609ba, on 32 cores with a load of 140 to 480,
and differed only in their environment. The figures are `RssAnon` in MiB, from [one run](../data/follower-memory.txt).

| | 43 s | 4 min | 8 min | 15 min | CPU in s |
| --- | --- | --- | --- | --- | --- |
| As it was | 54 | 60 | 66 | 70 | 31.5 |
| **`MALLOC_ARENA_MAX=1`** | 31 | 38 | 35 | 40 | 31.9 |
| `MALLOC_MMAP_THRESHOLD_=131072`, which gives large buffers back at once | 40 | 42 | 43 | 37 | 33.3 |

The first never fell, and the other two went up and down. We had suspected the catalog, but it forgets a volume's segments when that is closed. It does keep each kept volume's name and summary, in up to three copies and their surveys.
By arithmetic that is about 1 KB for each volume, or some 20 MB for a week at the peak. So it grows until the backup is as old as `--keep`, and no further. No run was long enough to show that part.

### Ten minutes at the peak

These ran once at 2f7d9158, in a release build on one virtual machine of 32 cores and 128 GiB, with the follower on it and its place in memory. The commands are those of [the first runs](#at-the-peak).

| In this order | Servers' cores | p50 and p99 in ms | Refused | Stolen seconds |
| --- | --- | --- | --- | --- |
| No follower | 10.11 | 15, 45 | 0 | 72 |
| Follower | 10.76 | 6.3, 21 | 0 | 3 |
| Follower | 10.48 | 6.0, 61 | 0 | 7 |
| No follower | 10.26 | 6.3, 121 | 0 | 23 |
| Follower | 10.57 | 8.5, missed | 2.6 million | 37 |
| No follower | 9.48 | 41, missed | 1.8 million | 132 |
| No follower | 9.37 | 51, missed | 3.8 million | 129 |
| Follower | 10.30 | 6.3, missed | 0.8 million | 21 |

**Whether the follower moves p99 is still not shown.** This time the runs without it were the worse ones, and again those were the ones from which the host took more. So the earlier difference is no evidence against the follower either.
In the two pairs that refused nothing, the servers took 6% and 2% more CPU with it, against a limit of 5%. Stolen time lowers that figure, so the pairs do not settle this.

The long run had `--seconds 600 --accounts 80M --history-share 0.002` and `--follow='--keep 30s'`. The host took 1,345 s, there were four evictions, and 24 million of 1.8 billion requests were refused. Its check was clean.

| | |
| --- | --- |
| Bases | 16, of 6 GiB at the end. No copy was overtaken, and there was no gap. |
| The greatest age of the latest moment in each 15 s | Over 1 s in 6 of 44, and 2.6 s at most. **That misses the promise of 1 s.** We did not match those to the evictions. |
| The follower's resident memory, with one heap | 47 to 63 MB in the first three minutes, and 64 to 80 MB in the last three, ending at 66. It now falls as well as rises, but it still drifted up. |
| `restore --dir` of the latest moment, with 579 million remembered requests and no archive | **257 s**, and 353 s of CPU. The target is 300 s. |

The CPU time was that of the earlier restore, which took 146 s. But this one rebuilt its two shards in turn. Probably it judged the memory too small for both, as the place took 29 GiB of that.
It began from bases of under a minute before the end, as a restore of the latest moment does, and so did not replay all ten minutes.

### A restore on several cores

The first profile, of 8 million accounts and 33 million requests in the dev profile, took 35 s on one core. No function had over 15%, so no single one was worth tuning. Shards are now rebuilt side by side, each folder has a thread that writes
its parts, and the folders are loaded again together. The run above kept 2.4 cores busy, so in turn it would have taken nearly six minutes. The three changes were not timed one by one. One shard's replay and move still take one core.

We first meant to count each shard as its budgets. But `dev` and `bench` give all of a machine's memory to those, so nothing would ever have run at once. The size is now estimated from the backup's files. A replay that then runs short of memory is repeated alone.

At the peak a checkpoint has several GB, and the default 64 MiB/s may not copy it within a lap of the log. There would then be no new base. So a follower without `--rate` doubles its pace whenever a checkpoint goes. That is from arithmetic, and no run has shown it.

### Faults

`power/cuts_of_the_follower_lose_nothing.py` cuts the follower's power at 18 points, and found [one bug](../bugs/killed-first-follower-cannot-start-again.md). We also expected a successor to announce a segment whose name its killed forerunner had never synced.
That cannot happen: each file is renamed out of the place's root, which is synced with `progress`. The sync that we had written for it was removed.

The decisions are in the deterministic crate `volumes`. The main simulator feeds them the entries that its backup is given, with real records, epochs and splits, and checks each moment that they offer. It passed 120 seeds, of which 33 offered moments, and 251 more that have a backup.
It has no accepted losses while a backup runs, so the smaller simulation stays.

`continuous/simulation.rs` runs the decisions against splits, losses, overwritten logs and kills with writes on their way. It passed 600 seeds, with `CLOCKWORK_BACKUP_SEEDS=600 cargo test -p clockwork-admin every_offered`.
It did not drive packing or the removal of parts, where bugs were later found. [Its successor](backup-checks.md) does.
