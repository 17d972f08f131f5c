# The feed and backups on independent shards

Shards no longer advance together, so the feed and backups must learn from each one how far it has got. They take only a committed entry's word for
that (Rule 15), and an idle shard commits an empty one only while a change of another shard waits for it. The price is that an idle shard can delay
the feed by about 0.1 s, and that a shard whose clock is behind delays it by as much as that clock.

## The problem

In the first design all shards shared their epochs. An idle shard could say "nothing up to this slot of this epoch", and any one shard's barrier came after
the answers of all. Now epochs of different shards cannot be compared, and positions follow real time across shards only while the clocks are within their bound.
With one shard's clock 0.9 s ahead, a backup at the earliest of the shards' slots lacks accounts whose opening had been answered.

## Options

Only what was chosen was built.

| Question | Not chosen | Chosen |
| --- | --- | --- |
| When does an idle shard write? | Always, or while any reader is connected. That is ten syncs a second on every replica of a quiet cluster. | When a reader names a slot that it needs. |
| Which slot does a reader need? | The latest entry of any shard. Each empty entry would then call for another on every other shard, for ever. | The latest entry that has changes. |
| Where is "now"? | The earliest barrier, or the latest. With clocks apart the first leaves out answers, and the second lets later requests land before it. | The latest, once every shard has got that far. |
| Where do a slot's expiries go? | Before their own shard's requests, which would make the merge a concatenation. The feed's JSON promises negative places. | Before the requests of all shards, as before. |
| A position that release 0.1 gave | Renumber it. A retry would then get another answer than its first. | Swap the stored sequencer and shard, which gives the same number, for 6 bytes. |

## Measured

These are single runs of a development build, on a machine whose 32 cores had a load average of over 200.

| Cluster | `--from start --until-now`, of 2,900 changes | `backup` | From an answer to its record, with the other shards idle |
| --- | --- | --- | --- |
| 2 x 4, slots of 1 ms | 0.1 s | 0.3 s | 11 to 44 ms, in 12 tries 0.3 s apart |
| 1 x 100, slots of 50 ms | 1.3 s | 1.4 s | 0.8 to 2.1 s, in 5 tries |

Nothing was measured with more shards, or with many at the default slot. A backup that `54921b7` took of three shards under load was restored to two. Of its
70,000 authorizations 201 were retried, and each got its first position and balance.

## What went wrong on the way

- A reader fetches only four pages ahead of the merge. Pages without changes ask nothing of other shards, so the merge may never come for them, and a shard's
  next change would stay hidden behind them. They are now dropped when there is no room. For the same reason a shard's failure has a channel of its own.
- Room for a wider shard number had made a stored response's limit one byte longer. That moves the ends of pages, so the log of an old backup could have replayed
  to another state. The small samples did not show it. A test now pins the limit.
- A restore's first slot could be below the count of slots since 1970, and then no offset could give it the backup's time. It now begins beyond 2^48.

## Prior work

An empty entry is a watermark, as in Dataflow and Flink, or a resolved timestamp of a CockroachDB changefeed. Those are sent on a timer. Asking for one only when
it is needed is closer to Chandy and Misra's null messages on demand.
