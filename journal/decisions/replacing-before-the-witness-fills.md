# Replacing a replica before its witness fills

A witness's log is sized for a planned load, so [a heavier one stopped the shard after one crash](../bugs/witness-fills-before-the-replacement.md). Replicas now recruit by a forecast, and slow the shard down if the copy is late all the same.
Neither changes which disks count: the retired replica's does until the recruit is admitted (Rule 18).

## When to recruit

| Option | Why not, or why |
| --- | --- |
| A larger log | No size is enough for a flood, and existing clusters keep theirs. |
| When the witness says that it is half full | It needs no new report. But that is too late for a large ledger, and too early for a small one. |
| The witness forecasts | It knows only the memory budgets. A nearly empty ledger with large budgets would be replaced at once. |
| **The replica forecasts** | It knows the size of its checkpoint, and the least rate at which it serves a copy. |

The replica times each thirty-second of the log, and allows one and a half times the slowest copy and 5 s more. The witness gives its share in the report's `throttle`, which release 0.5 reads only from replicas, so no format changes.
`wants_successor` looked free too, but the failure detector reads it from every member.

## How to keep a flooder from the rest

We could have counted each holder's bytes in the routers. But they already share out a slow shard fairly, and sequencers already shrink their frames for a log that is nearly full. So the witness's log now throttles as a replica's does.
Each 1.15% of the log halves the frames, so every step lasts twice as long as the one before.

The throttle applies only while a recruit is named, as it would otherwise turn a stop with an alarm into a crawl without end. A recruit stops waiting for the older feed once the throttle begins, as it did before only when the witness was full. Recruits of release 0.5 do not, so the throttle waits for version 18.

## Wrong guesses

The first version replaced a replica after one second. Six of the first 59 scenarios then failed, and those that we read had lost their stage. A pause or a restart would have cost a copy just as easily, so a replica now has 5 s.

## What is left

- A load that fills the log within about 6 s still stops the shard, until the copy ends. With the smallest log that `init` gives, that takes about 60 MB a second.
- The forecast goes by the last checkpoint, and a flood makes the state grow. The throttle has to cover the difference.
- Under the throttle a modest sender is served as in any overload, and [that has a bug of its own](../../testing/regressions/limits/flood_beside_slow_checkpoints_gets_a_modest_sender_refused.py).
- Nothing has been measured with a ledger of many gigabytes.
