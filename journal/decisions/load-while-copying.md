# How can a blank replica come back sooner?

**Answer.** Its parts move without the folder's lock, and it loads each part as that arrives. With 1.4 GB it is back in 8 s, against 14.5 to 17.6. **The target, 17.5 GB in 30 s under a million requests a second, has not been measured.**
**Date:** 2027-01-10. **Status:** stands. It follows [pacing-copies.md](pacing-copies.md).

## The problem

[A replica set of 17.5 GB](../runs/rejoin-under-load.md) took 74 to 94 s: 42 to 51 for the copy, 17 to 20 for loading, and the rest for the log that had grown meanwhile.

One lock made all reads, writes and syncs of a folder's parts go one at a time, whatever the number of streams. So a source's reads also waited behind its own checkpoint's writes, which wait for the log.
Loading then read and hashed everything again under that lock, and only then was the memory first touched.

## The rule

- Only the writes of a folder's own checkpoint take the lock. A source already paces its reads by its commits, and a joiner has no log to protect. On a spare, a copy still gives way to the witnesses' logs.
- A joiner fetches the parts in the image's order, and hands each to the loader once it is checked and on the disk (`storage/src/early_load.rs`). Up to 64 MiB may wait for an earlier part, and any more is read back in its turn.
- That is only a head start. Recovery takes it over if the manifest names the very same checkpoint, reads what is left, and checks the digest as ever. A joiner is still ready only once its manifest is durable.

A copied part is no longer read back before the replica serves. The scrub finds one that the disk has not kept, as it does for the parts that a replica writes itself.

## What each change gains

These are single runs of a development build of this change on top of 562976be, with [switches](../data/rejoin-and-faults/experiment.patch), on a shared machine with a load of about 120 on 32 cores and one disk. Nothing was refused, and every check was clean.
[The raw lines](../data/rejoin-and-faults/rejoins.txt) lack the two runs that are marked *earlier*.

    clockwork bench --scenario wipe --shards 1 --accounts 2M --profile-bytes 750 --rate 100k --gateways 50 --warm-seconds 2 --seconds 3 --history-share 0.002 \
        --set log_bytes=512MiB --set witness_bytes=512MiB --set feed_bytes=512MiB --set id_memory=512MiB --set account_memory=3GiB

| Variant | Copying, loading, catching up, s | Back in, s | p99 while copying, ms |
| --- | --- | --- | --- |
| As before | 8.3, 4.1, 2.1 | 14.5 | 14 |
| The same, earlier, when the host took 20 core-seconds | 8.7, 6.2, 2.7 | 17.6 | 21 |
| No lock | 4.8, 4.2, 1.6 | 10.7 | 15 |
| **No lock, and loading meanwhile** | 6.1, 0.02, 1.8 | 8.1 | 15 |
| The same, earlier | 5.9, 0.07, 1.8 | 7.8 | 18 |
| Loading meanwhile, with the lock, and unpaced | 7.8, 0.02, 1.9 | 9.8 | 19 |
| Both changes, unpaced | 5.3, 0.08, 1.7 | 7.2 | 18 |
| That, with eight streams in place of four, when the host took 26 core-seconds | 6.1, 0.07, 2.1 | 8.4 | 29 |

The run without the lock alone had a p99 of 151 ms over its whole length, outside the rejoin, with a sync of 147 ms. We did not trace that.

## Other options

| Option | Verdict |
| --- | --- |
| Eight streams | An earlier trial of no lock and eight streams together raised a copy from 344 MB/s to about 550. Alone, in the one disturbed run above, they gained nothing, so four stay. |
| No pacing | It gained under a second here, and [floods a slow link](pacing-copies.md). |
| Loading from the disk behind the copy | It would keep the reading back, but it reads and hashes everything twice. Not built. |

## A wrong guess, and what is left

We expected loading to hide wholly behind the copy. But the copy slowed from 4.8 s to 6, and loading alone had taken 4 to 6 s on this machine. A part waits for the loader, so the loader or the first touch of memory is probably the limit now.
At 225 MB/s a shard of 8.75 GB would still take 39 s. A release build on a quiet machine loaded 430 to 560 MB/s even with the lock, so the full size must be run before anything else is tuned.
