# Backup and restore

Backups of earlier formats are now read by a frozen crate, and those that were never released are refused: see [migration.md](migration.md).

Options are only reasoned about unless they have a figure.

## Taking it without slowing anybody

A joiner already copies a checkpoint and then the log, and the first idea was to let the tool pass for one. But a joiner's
source holds its log back, and at 70% full it halves the lanes' frames. That is right while a shard is short of a copy, and
wrong for a backup into a slow bucket.

| Option | |
| --- | --- |
| Pass for a joiner | A slow backup refuses payments. |
| Keep nothing, and ask again for what is gone | Every checkpoint replaces all the accounts' parts, so it ends only if it is faster than the checkpoints. |
| Keep the parts for as long as the backup likes | No bound on a node's disk, and a full disk stops the node. |
| **Keep the parts while the ring reaches back to them, and follow the log meanwhile** | The joiner's bound on the disk, no timer, and no push back. The log is never raced, as it is fetched first. |

The price is a backup that also holds the log of its own duration, at 35 bytes a request. Fetching a newer checkpoint at the end
would cost about as much, since a remembered request takes 27. The dense form of the log would halve it, and was not tried.

## One slot

An idle shard has no entries, so it cannot show that its log is whole up to a slot. Nodes could say how far their lanes have closed, but after a
change of epoch such a slot may be used again. One read for each shard needs nothing new: the earliest of their slots is behind a committed
entry of every log. It does mean that a cluster which is not serving cannot be backed up.

## A position names its shard

A retry must get its first position, and a memo leaves the shard out, as it never changed before. The shard could go in each
page's header (free, but pages of different origins cannot then be mixed), be worked out from the old grid (the state would have to list every
earlier restore), or hide in unused bits. It went into the memo's rare long form, which costs a moved payment 6 bytes for as long as it is
remembered and the main job nothing.

A merged shard takes the latest horizon of its old shards. IDs that the old cluster applied after the backup are not known, and could be refused only
by moving the horizon past the remembered ones too. Their effects are lost with them, so applying them once is right.

## The first record, and a wrong guess

A restored cluster looks like one after a power cut, so Rule 10 checks the folders and the protocol did not change. At first the folders
had the same record as the arbiter. The test that restores two copies from different backups passed three times, and then hung: a node that has
an epoch's record never compares it with the arbiter's, so the folder from the later backup believed its own cut, and was taken for
the longest log. It could as well have served. Now the folders have epoch 1 and the arbiter epoch 2, and the test tries both mix-ups.

## Memory

A restore replays an old shard and moves its accounts to a new one, which would take twice a node's memory. Profiles are most of that, so
the old ones are given back to the kernel as they are copied. With 4 million accounts of 750 bytes and 10 million remembered requests in two
shards (a backup of 2.8 GiB), from and to memory, on a machine with a load average over 70:

| | Time | Peak memory |
| --- | --- | --- |
| Backup at 128 MiB/s a shard, under 300,000/s | 17 s | 45 MiB |
| Verify | 5 s | 1,928 MiB, which is one shard |
| Restore one node of two shards | 5 to 6 s | 2,576 MiB |
| Restore a replica of 1, 2 or 3 shards | 14, 13, 18 s | 4,280, 2,565, 2,743 MiB |

By that ratio a shard of Kestrel's eight takes about 13 GiB. The full 60 GB was not run.

## The S3 server

`s3s-fs` would add some tens of crates to every test build, and moto checks signatures only when set up for it. `rclone serve s3` is
one program from PyPI. object_store's own folders were left aside because their files are not private.

## What it costs the main job

Two replicas of two shards on 32 cores at `e3a9671`, 2 million accounts with profiles of 254 bytes, 500 gateways, a retry window of 10 s, and 1 million/s for
10 s. The answers were not checked. Each backup began with the load, at the default rate, took 11 to 12 s for 1.4 GB, and never had to start again. No run had a
refusal or an unknown.

| Backup to | p99 of each run | p99.9 |
| --- | --- | --- |
| None | 3.0, 3.1, 3.5 ms | 4.4, 3.7, 13 ms |
| A folder in memory, standing for another disk | 3.7, 5.3 ms | 4.6, 8.3 ms |
| A folder on the nodes' disk | 4.6, 4.4 ms | 29, 5.6 ms |
| rclone on the same machine, storing in memory | **94**, 3.4 ms | 124, 5.0 ms |

The cause of the 94 ms was not found. It was the first load after the cluster started, which no other run with a backup was.

## Noticing a change of format

`FORMAT` is raised by hand, and nothing failed if that was forgotten: every test restored a backup that the same build had taken. A
backup of 12 accounts in two shards is now committed, and a test restores it. Its manifest has the state's digest after a log with every
kind of command that changes something, so a changed rule is noticed as well as a changed layout. A fingerprint of the encoders'
source was only considered: it would fail for every comment.
