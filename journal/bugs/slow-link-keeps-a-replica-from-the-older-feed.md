# Over a slow link a blank replica never got the older feed

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of recovery over degraded links.

**How it showed.** A link of 20 Mbit/s carried one file of 16 MiB again and again. After five such rounds the replica was admitted without it, and the next lost disk took that feed.

**Cause.** A file is one reply, and both the stream and the protocol gave the whole call 5 s. We had mended [the same mistake for readers](reader-on-a-slow-link-gets-nothing.md), and overlooked the transfers.

**Fix.** A transfer ends only when it stands still. Its streams earn time as a reader's do, which also covers backups. The driver tells the node while a reply keeps coming, and the node's limits count from then.
That holds for files of the feed, parts of a checkpoint, ranges of the log and a witness's saved entries. The wait for a file no longer counts toward `replace_after` once the file has come.

A joiner still leaves its first source of a checkpoint or of the log by the old limit, as another may be faster.

**Left as they are.** Calls to the voters and to a node's admin port, and an edge's requests, keep their limits on the whole call. Their messages are short, and their callers must fail over or give up.

**Tests.** `membership/slow_link_keeps_a_replica_from_the_older_feed.py`, `a_file_is_awaited_for_as_long_as_it_keeps_coming` and `only_the_first_source_is_left_while_its_reply_keeps_coming`.

**Cost.** A joiner stays with a second source that is slow but steady. A call that it has given up still runs to its end, so a node may have 15 streams to one source, where it had 7.
A recruit that falls behind the log while one file takes longer than `replace_after` is still given up.
