# When to apply: after the commit, or on arrival

## The problem

After the commit, a request waits for a frame, a sync, a confirmation, the ledger and a result, one after the other. On
arrival, the ledger works during the sync and the result travels with the confirmation. That saves a hop and hides the
ledger's time, but a cut must then undo what it drops.
[protocol.md](../../docs/internals/protocol.md#speculative-execution) has the argument for Rules 3 and 7.

## How to undo

Only the last was built. The others were reasoned about.

| Option | |
| --- | --- |
| An inverse for each command | The smallest records. But every new rule needs one, and tables would have to merge as they split. |
| Changes in an overlay, written through at the commit | Nothing to undo, but each look-up and each write is done twice. |
| Before-images of payments, and waiting for the commit around anything rarer | Little is rare. At 3M/s a dozen segments split in each slot and the horizon moves every 25 or so, so p99 would stay as it was. |
| **Containers that save what they overwrite** | Rules know nothing of it. Splits, new tables and the horizon are undone like all else. |

Three things needed more thought.

- **A checkpoint** first undoes all that is ahead, and those entries are applied again. Waiting for them to commit instead
  would make a full log's checkpoint wait for a sibling. It also means that undo runs all day, just before the copies compare
  their states, and not only in a failover.
- **A running snapshot** writes notes into the state. An account's stamp is set before its row is saved, so it survives an
  undo. A profile is undone by writing the old one again.
- **Results name the log's digest**, in both ways. Equal answers from different logs would otherwise pass for a commit. So the
  nodes of a cluster need not choose alike.

Confirmations still leave at once. Under load they share a datagram with the results, so holding them back should save nothing.

## What it costs the ledger

`ledger_speed 40000000 0 2 AHEAD`: Zipf payments, 1 GiB of IDs, one core. The machine was quiet but for the three versions
running side by side, three times.

| | Million payments/s | 3,000 payments, p50 | With 10,000 accounts (one run) |
| --- | --- | --- | --- |
| Before the containers | 8.8, 9.3, 9.3 | 317-336 µs | |
| With them, no records | 8.5, 8.5, 8.6 | 346-350 µs | 12.2 M/s |
| Two entries ahead | 6.7, 7.0, 7.0 | 422-436 µs | 9.7 M/s |

So records cost about 27 ns a payment, and the containers 8 ns even when unused.
Undoing two such entries takes 0.18 ms (p99 0.24). By count a payment saves about 250 bytes, mostly its row and a line of
its ID's table.

## How it is checked

- The ledger's random logs take detours that are undone, during snapshots too. Digests and all later answers must be those of
  a copy that took none.
- The model's members apply on arrival. It holds over the same 52 million states, and catches a missing undo and results that
  leave before the sync.
- Half of the simulator's seeds apply on arrival. 7,000 fresh seeds passed. Of 200 others, 38 undid entries at a cut. A planted
  missing undo is caught by the fourth seed.

None of these found a bug in it.

## In a cluster

Commit `2983390` has both ways behind a setting. One 32-core machine, 2x2, 2,000 gateways, 8 s, in alternation, every run
checked. Waits are p50/p99 in ms.

| | After the commit | On arrival |
| --- | --- | --- |
| 3M/s, 20 million accounts | 5.4/214 (a), 4.8/8.2, 4.5/21 (b) | 4.6/9.0, 4.2/7.9, 4.5/10.0 |
| 4M/s, 40 million accounts | 5.5/105 (a), 5.7/11.3, 6.1/15.6 | 5.7/16.5, 6.1/20.2, 5.9/17.3 |
| 3M/s and a replica killed: longest wait; p99 afterwards | 125; 7.6 | 108; 8.5 |

(a) One sync took 80 to 150 ms. (b) The load tool stalled for 90 ms.

On separate machines, at 2x8 and 3M/s, applying on arrival won p50 in five pairs of five, by 0.4 to 3 ms, and p99 in four
([separate-machines.md](../runs/separate-machines.md)).

## The choice

Neither way won everywhere, and one figure tells the cases apart. A shard on its own machine had 375,000 commands a second
and time to spare, and a hop was dear. A shard on the shared machine had 1.5 to 2 million, in bursts of twice that, and the
undo records took the time that the bursts needed.

So a member applies an entry on arrival unless its slot holds commands at over 32 MiB/s, about a million a second. Both
paths exist anyway, since joiners and backlogs apply after the commit. `e6e077e` removed the setting. The threshold lies between the two cases that were measured, and was not itself tuned.
