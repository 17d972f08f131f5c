# One part's trouble stopped the others

**Cause.** Shards are independent in the protocol, but an archiver, an edge or a spare serves many. One error there ended the whole process, or one wait held up every shard. The same went for one bad file or record.

**What holds now.** Progress and errors are kept for each shard, each member and each file.

## The bugs

- [A recruit whose replay differed stopped its shard](../bugs/diverged-recruit-stops-its-shard.md)
- [An archiver that knows the place by another name has its shards refuse payments](../bugs/one-archiver-has-its-shards-refuse-payments.md)
- [An edge that started while one shard was down was never ready](../bugs/edge-is-not-ready-while-a-shard-is-down.md)
- [An empty object in a bucket ended every archiver](../bugs/empty-object-stops-every-archiver.md)
- [One broken file stopped every archiver for good, although the feed had its changes](../bugs/broken-file-stops-every-archiver.md)
- [One damaged published file stopped all archiving after a loss or a restore](../bugs/damaged-file-stops-the-archive-after-a-loss.md)
- [One dead shard had an edge refuse requests for the healthy ones](../bugs/dead-shard-looks-like-a-crowd.md)
- [One exception could stop the archiver for good](../bugs/exception-that-the-archive-cannot-read.md)
- [One shard that is down stops all the others, once their feeds are full](../bugs/one-shard-stops-all-through-the-archiver.md)
- [One shard that needs `--accept-gap` ends every archiver](../bugs/one-shards-gap-ends-every-archiver.md)
- [One shard's folder ended a whole spare](../bugs/one-folder-stops-a-spare.md)
- [One slot of many expiries stopped the feed for good](../bugs/long-block-stops-the-feed.md)
- [Reads were refused along with payments while the feed was full](../bugs/full-feed-refuses-reads.md)
- [Two revoked nodes kept new clients out of a cluster that served](../bugs/two-untrusted-nodes-keep-clients-out.md)
- [`archive --until-now` stalls its own shards while it waits for another](../bugs/until-now-stalls-its-shards-while-it-waits.md)
