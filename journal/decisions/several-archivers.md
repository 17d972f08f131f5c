# How can several archivers share one archive, so that neither an archiver nor a shard stops the others?

**Answer.** They share one manifest, which has a position for each shard, and commit by creating its next numbered file. The list of archivers in that manifest divides the shards. Nothing relies on
that division for safety: a commit counts only if each of its shards goes on exactly where the archive ends. Decided on 2027-01-08, and it stands.

## The problem

The archive was the merged feed, written by one process that replaced one manifest. Nodes keep their feed until it is archived, so that one process stood in the way of all payments:

- [One dead shard stopped all others](../bugs/one-shard-stops-all-through-the-archiver.md), since the merged feed is as late as its slowest shard. With 4 MiB of feed, the living shard refused payments after 173,000.
- One archiver took four cores at the peak, and nothing could take over from it.
- It published by renaming, and kept others out with `flock`. [Neither holds](buckets.md) on S3 or on a shared folder.

## Where each shard's progress goes

Only the last was built. The others were reasoned about.

| Option | Why not, or why |
| --- | --- |
| Do nothing, and make the feed larger | It only buys time. |
| An archive for each shard, with a lease on each | A reader does not know which shard has an account, as the hash key is a secret. Each lookup would read every shard's manifest and files: 512 of each at the largest size. Each shard would also write a few files a second, and a restore with other shards would need a second layout. |
| Leases in the cluster's arbiter | The archive would depend on the voters, and a frozen holder could still write to the bucket. The fence has to be where the files are. |
| **One manifest with a track for each shard** | Files grow with the archivers and not with the shards, a lookup reads one manifest, and an old archive is the case in which all tracks are equal. A shard that splits adds a track. |

The price is that all archivers commit to one sequence, once or twice a second each. That suits a handful of them, and would not suit fifty.

## Frozen writers

Each step was examined for a writer that is frozen just before it, and wakes at any later time.

| Step | What it would do | Why that is harmless |
| --- | --- | --- |
| Create a commit | Find its number free again, since old commits are removed. | It lists the commits afterward. A number is removed only when 32 later ones exist, so with fewer its own is the first. Otherwise it drops its work. Readers take only the highest. |
| Add a batch | Add changes that its successor has added. | The commit names the track that it goes on from. |
| Copy a run to `changes/` | Publish it again. | The name was fixed by a commit, and has the same bytes from any writer. |
| The same, after a repair | Bring lost changes back. | A repair leaves an empty file under the name, so the creation fails. |
| Repair a file | Undo the repair of a later loss. | It reads the manifest and the file again afterward. This fails if it is also killed just then, until the next term's repair. |
| Commit a private file | List one that a sweep has removed. | Its name has its term, and a sweep takes only earlier terms. |

We first meant to write a file straight to `changes/` and commit afterward, which saves a copy. But a frozen writer's file would then appear beside its successor's, with other bounds. Committing only the *intent*, and
having a successor read those slots again, needs every shard of that file to be up.

One thing is weaker than with a rename. If a published file is taken away between its copy and the commit that notes it, and the archiver is killed just then, the next one writes it again. A hard link's
count would tell in a folder, but a snapshot made with `cp -al` would then pass for a publication, and lose the file. We chose the repeat.

## Losses without a repair of lookups

The old repair rewrote every affected file and refused lookups meanwhile. With an index that would have been far more files, while other archivers add to them. Now a loss is a line in the manifest, with a generation. Each file
names the generation that it was written in, and every reader filters by the later losses. Expiry is one more condition in the same filter. Only the published files are still rewritten, for queries.
Since a shard's track can go back by itself, the folder `reread/`, and reading all shards again after one shard's loss, are gone.

## Taking over

An archiver commits at least every 1.2 s. Another takes it off the list when its last commit has stayed the same for 5 s, by the observer's own clock. So no two clocks are compared. A restarted archiver would have
waited those 5 s for its former self, and one that crashed every 4 s would never have had all shards. So a process that is seen to be gone from the same host is taken off at once.

An archiver that reaches the bucket and not the cluster would keep its shards for ever. It therefore stops committing when no shard has answered it for 3 s.

## What was seen

All of this ran on four cores of a shared and very busy machine.

| What | Result | Command |
| --- | --- | --- |
| One of two archivers is frozen, three times, under 5,000 requests a second | In a folder the other had its shards at most 6.9, 5.4 and 5.5 s later. It woke and joined again, and the files had each change once, also in a bucket. | `cargo xtask test test_archivers` |
| One of two shards is killed, with 4 MiB of feed | The other approved 400,000 payments and went on, where it had stopped at 173,000. | `cargo xtask regressions one_shard_stops` |
| Two archivers on two `bindfs` mounts of one folder | 100 rows for 100 payments, where there had been 179. | By hand |
| An archiver is killed as it publishes, on SeaweedFS, of whose calls every third fails | Each payment once. | `cargo xtask test test_real_bucket` |

**Memory over an hour.** Two archivers of `9f0880a1`, in the test profile, followed two shards at 50,000 card requests a second: 180 million requests, and 21.7 GB of archive in `/dev/shm`. The figures are the most in each five minutes.

    testing/harness/scripts/archive-memory target/debug/clockwork --to /dev/shm --rate 50000

| Minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The one that also publishes and merges, MB | 1,081 | 1,217 | 1,207 | 1,204 | 1,173 | 1,202 | 1,217 | 1,177 | 1,191 | 1,095 | 1,084 | 1,123 |
| The other, MB | 234 | 234 | 237 | 237 | 237 | 238 | 238 | 238 | 247 | 247 | 247 | 247 |
| Behind, s | 2.6 | 1.8 | 2.3 | 1.6 | 1.8 | 2.1 | 3.1 | 1.9 | 3.5 | 2.0 | 1.5 | 2.5 |

The machine's load was up to 230 meanwhile, and 5,228 requests were refused and 2,610 unknown. Those were not traced. The run was before the fixes in [bugs/](../bugs/README.md) that its review led to, and at a sixtieth of the peak.

## What we got wrong

- We took the race for a commit to be fair. In a slow bucket (moto, overloaded with small files) a running archiver was taken for silent, as it lost every race: the loser must first read the winner's commit, and the
  winner need not. Now whoever makes every sixth commit pauses for twice as long as that took.
- A merge that could not read its files set them aside, and that also kept them out of the manifest's pages. Somebody who takes the published files away would have grown the manifest until the archiver
  stopped reading, after about three days. It was found by reading the code, and has a test.
- A list of transactions went through the runs in the manifest's order. A shard that comes back adds old slots at the end of that list, so a page could have named itself as the next. Runs are now read by their last slots.
- A long scan looked purchases up in the view that it had begun with, whose newest index files are merged away within seconds.

## Left open

- One archiver publishes for all, one file at a time, so that no query finds a gap. In a bucket that is a download, an upload and a second download for each file, and may not keep up with the peak. Payments and lookups do not wait for it
  until the manifest has 4,096 entries. No real bucket was timed.
- An archiver that reaches some shards and not others keeps all of its own.
- After a restore, all new shards get the worst coverage of any old one, as the archive cannot tell which accounts went where.
- The protocol is tested with writers stopped at chosen steps (`writer/tests/several.rs`) and with real processes (`test_archivers.py`). It has no model.
