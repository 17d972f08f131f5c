# Sharing an overload from its start

A router waited for half a second or more before it set a quota, so as not to take a failover's backlog for an overload, and meanwhile the greediest gateways got all that they asked for.
It now recognizes a surge in a tenth of a second. In a model that makes an overload of a few seconds much fairer; real overloads of ten seconds were within 20% of fair with or without it.

## The problem, and how we knew

The target is that each gateway gets within 20% of its max-min fair share, and that latency is normal 1 s after the end. [rations.md](rations.md) had tested only the settled state, and guessed that the onset spoiled real runs.
`quota_controller/whole_overload.rs` now plays a whole overload through the real limits and controllers, with 400 gateways of which the first offers ten times the last. These are the shares over six seconds:

| Routers | Offered, over the shard's speed | Before | Now | Longest latency before, now |
| --- | --- | --- | --- | --- |
| 1 | 2 | 83 to 187% | 96 to 113% | 87, 87 ms |
| 1 | 5 | 76 to 279% | 89 to 135% | 87, 87 ms |
| 2 | 2 | 90 to 138% | 97 to 110% | 174, 147 ms |
| 16 | 2 | 85 to 167% | 93 to 125% | 723, 219 ms |
| 16 | 5 | 83 to 170% | 94 to 133% | 1,386, 446 ms |

The test itself lasts twelve seconds, and demands 20% over the whole and in every second but the first. **The first second still misses the target,** with 38 to 293%, and so can an overload of six.

## The options

- **A quota whenever latency is long** would refuse requests for a slow disk, which today only wait. Only reasoned about.
- **A queue for each gateway, served in turn,** would be fair from the first request, at a cost on every request's path. Only reasoned about.
- **Recognize a surge (chosen).** For six samples of 16 ms in a row the shard answers no slower than before, and still falls behind by an eighth. A stall has no answers, its backlog shrinks, and a slow disk lowers the rate.

With that alone, one router of 16 kept losing its quota, and its gateways got 450%. A quota is lifted when answers fall to half of their best, and the best had been the backlog of the onset. The first second no longer counts toward it.

## Real processes

`bench --scenario overload --shards 1 --accounts 200k --profile-bytes 0 --gateways 200 --rate 100k --overload-rate 500k --seconds 30 --set frame_bytes=4KiB` offers 2.7 times what the frames carry, for 10 s.
It ran once with each build on each of eight 8-core machines, in both orders. Every check was clean, and nobody was evicted.

| | Build | Least share | Most share, in each run | Normal again after |
| --- | --- | --- | --- | --- |
| Routers inside the nodes | Before | 96% | 117, 117, 118, 116% | 0.2, 0.9, 4.3 s, never |
| | Now | 96% | 111, 115, 117, 115% | 0.2, 0.2, **3.7, 2.9 s** |
| Two routers of their own | Before | 96% | 118, 113, 114, 116% | 0.2 s in all |
| | Now | 96% | 113, 113, 116, 116% | 0.2 s in all |

*Normal* means ten tenths of a second in a row with p99 within 10 ms, or within what it was before. The four machines of the first rows had a p99 of 9 to 14 ms even before the overload, so noise may explain their misses; we did not check.

The gain shows more behind 16 routers, in [the storms](../data/alternating-machines.md#storms): the worst second's p99 was 445 ms in a retry storm and 233 ms in a flood, against 667 to 1,325 and 472 to 688. That is one run of each, with fewer accounts.
