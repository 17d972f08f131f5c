# False evictions and one bad bit left a hole in the feed

Severity: lost data. Status: fixed.

**How it showed.** A retired replica copied a checkpoint while its witness was paused. Its source's feed had a flipped bit. Half of the earlier changes could never be read again.

**Cause.** The copier skipped what its source lacked, and gave up its old state. That freed the witness. Those two were all that could have made the blocks again.

**Fix.** The copier keeps its old checkpoint and log in `feed/`, and changes over. The witness keeps its entries until the feed is whole. The replica fetches it, applies it to a second ledger, and stores the
missing blocks. A replica that applies an entry whose block it lacks also stores that, even if its files go further.

**Test.** The scenario `lost-feed-file-is-made-again`.

**Cost.** The disk keeps a second checkpoint and those entries until the gap is filled or dropped. If they take over 64 MiB, the blocks are made only at the next start, which `status` asks for.

**The other way.** The copier could wait for the witness. But a paused witness looks like a dead one, and the shard would then stop for ever.

**A witness that is called again** gave up its stretch before the replica had fetched it, which is just what happens when the copier's source fails next. It now saves the stretch first. The scenario is `called-witness-drops-what-the-feed-needs`.

**More cases** are in [witness-is-called-while-the-copier-is-down](witness-is-called-while-the-copier-is-down.md).
