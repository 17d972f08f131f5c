# When to apply: after the commit, or on arrival

## The problem

After the commit, a request waits for a frame, a sync, a confirmation, the ledger and a result, one after the other. On
arrival, the ledger works during the sync and the result travels with the confirmation. That saves a hop and hides the
ledger's time, but a cut must then undo what it drops. `apply_on_arrival` chooses;
[protocol.md](../docs/protocol.md#applying-on-arrival) has the argument for Rules 3 and 7.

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
  nodes of a cluster need not agree on the setting, though only uniform clusters have been run.

Confirmations still leave at once. Under load they share a datagram with the results, so holding them back should save nothing.

## What it costs the ledger

`ledger_speed 40000000 0 2 AHEAD`: Zipf payments, 1 GiB of IDs, one core. The machine was quiet but for the three versions
running side by side, three times.

| | Million payments/s | 3,000 payments, p50 | With 10,000 accounts (one run) |
| --- | --- | --- | --- |
| Before the containers | 8.8, 9.3, 9.3 | 317-336 µs | |
| With them, no records | 8.5, 8.5, 8.6 | 346-350 µs | 12.2 M/s |
| Two entries ahead | 6.7, 7.0, 7.0 | 422-436 µs | 9.7 M/s |

So records cost about 27 ns a payment, and the containers 8 ns even when unused. If this way loses, they should go with it.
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
