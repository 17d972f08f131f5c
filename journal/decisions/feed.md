# The feed

Settlement needs every decided change with its outcome and balance, but the log holds only commands, and a copy may have applied
entries that a cut will undo. [docs/gateways/feed.md](../../docs/gateways/feed.md) says what was built.

## Where the outcomes come from

Only the last of these was built. The others were reasoned about.

| Option | For | Against |
| --- | --- | --- |
| A ring in memory | No disk. | A restart of every node leaves a hole, and a minute at the peak is 4 GB. |
| The reader replays a ledger of its own | Nothing on the nodes. | The reader needs a replica's memory for accounts and IDs, and the very same rules. The log reaches back for minutes at most. |
| Outcomes beside the log, joined when read | About 9 bytes for each command. | It reaches only as far as the log, which is a ring sized for checkpoints, and after a restart only to the last one. A copy that was filled from a checkpoint has neither half. |
| Whole records in files of their own | Any reach. The same bytes on every copy, so gaps can be filled. Readers never touch the log. | Measured: 21 bytes for each request on each copy, on top of 48. |

That is 43% more to disk, and the disk is the main job's bottleneck ([peak.md](../runs/peak.md)). So the feed is a setting, off by default. Off, it
costs a few untaken branches for each entry and none on a plain authorization's way.

The ledger's thread only copies the answers that it has made anyway, and notes expiries and what the rarer kinds moved. A disk thread joins
them to the commands. If that falls 256 MiB behind, the copy takes no more entries, as with a full log: dropping would leave the same
hole on two copies that share a slow disk.

## Expiries have no command

A hold expires when the sweep or a command next looks at its account, which may be in the middle of a frame. A third part in every
position would have put it there. But ledger time stands still within an entry, and an account gives its holds back before it does anything
else, so each expiry can be moved to the start of its slot. Expiries got negative places, and requests keep the positions of their answers.

## Idle shards

This was the first design's way. [feed-across-shards.md](feed-across-shards.md) has what replaced it.

The first idea was for a shard to say "nothing up to slot s", since every lane has closed s. That is wrong: the next epoch starts just after
the highest *cut*, and uses again the slots that were closed empty. So the claim names its epoch, and the merge orders by epoch and slot.
The first idea is now a planted bug. The simulator needed 161 runs with the feed to catch it, against 2 for feeding uncommitted entries and 13 for
publishing a checkpoint before the feed is synced.

## Gaps

A node that copies a checkpoint has no changes from before it. Leaving the gap, and having readers try the other copy, is enough for
restarts, but not for moving both copies to new machines in turn. Making the joiner fetch the feed first would hold its return up by up to
`feed_bytes`. So it serves first and fills the gap afterward, newest first, and the runbook has the operator look before the next disk goes.

## Measured

`clockwork bench` at `0ed2020` (`ed82b83` for syncing every row group), on one quiet 32-core VM: 2x2 nodes, 2 million accounts, 2,000 gateways, answers checked, `feed_bytes` of 400 MiB, and the reader
on the same machine and disk. The runs are 10 to 15 s, each row is one run, and the lag is from a record's ledger time to the far end of the pipe.

| Rate | Feed | p50, ms | p99, ms | Longest sync, ms | Nodes' cores | Reader's lag, p50 and most |
| --- | --- | --- | --- | --- | --- | --- |
| 1M/s | off | 3.2 | 5.4 | 4 | 5.3 | |
| 1M/s | binary | 3.3 | 5.1 | 3 | 5.7 | 14, 28 ms |
| 1M/s | JSON lines | 3.6 | 5.8 | 4 | 6.6 | |
| 1M/s | Parquet, synced once a file | 3.2 | **29** | 82 | 5.5 | |
| 1M/s | Parquet, synced every row group | 3.8 | **147**, and 7,695 refused | 123 | 6.3 | |
| 1M/s | the same | 3.5 | 5.9 | 5 | 6.1 | |
| 3M/s | off | 4.7 | 7.7 | 12 | 7.3 | |
| 3M/s | binary | 4.8 | 8.0 | 5 | 7.8 | 18, 36 ms |
| 3M/s | off, ten minutes later | 5.1 | 10.0 | 11 | 7.4 | |
| 3M/s | binary, ten minutes later | 5.2 | 11.1 | 16 | 8.4 | 19, 40 ms |

The reader takes about 0.15 µs of CPU for a binary record, 0.5 for Parquet (26 bytes on disk) and 0.7 for a line of JSON, so only the binary
form has room at the peak.

The first Parquet run stalled the nodes' syncs, presumably with its own of a whole 130 MB file, so the writer now syncs every row group. That is not
shown to be the cure: one run after it was far worse, and the disk stalls like that at times with no reader too ([disk-tails.md](disk-tails.md)).
The guide says to give the writer another disk.

Not measured: minutes at the peak, where the disk is already the limit and the feed adds 125 MB/s for two replicas; a reader that catches up from
files that have left the page cache; filling a gap under load; and "off" against the code before the feed.
