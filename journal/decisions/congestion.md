# Why bulk loads evicted live replicas

A replica sent its peer all that a frame could hold, whatever the path carried, and the excess queued in the network until the path fell silent. A link now keeps in
flight only what its path delivers in a round trip and 16 ms more, which cut 13 evictions to 2 where frames were too large for the path. **It is not a whole cure:**
two of three full-size openings still evicted a replica, and they take twice as long as with release 0.1.

The machines are those of [the alternating runs](../data/alternating-machines.md): 2x4 nodes behind 16 routers, with a failure timeout of 70 ms. Profiles have 750 bytes.

## The problem, and how we knew

Opening 80 million accounts had taken 251 and 365 s, against 75 s for 0.1, and [live replicas were evicted](../data/second-design-machines.md#bulk-loads-overrun-the-link-between-two-replicas).
One shard alone had never reproduced that. So we made every replica record its own pauses, and for its link the longest silence, the one-way delay and the bytes in flight.

| Accounts, frames | Window | Seconds | Evictions | Longest silence | Longest delay | In flight, 90th percentile |
| --- | --- | --- | --- | --- | --- | --- |
| 80 million, 102 KiB (as `init` writes) | None | 135 | 0 | 43 ms | 170 ms | 2.3 to 5.3 MiB |
| 20 million, 256 KiB | None | 30 | **13** | 103 ms | 313 ms | 3.6 to 8.9 MiB |
| 20 million, 256 KiB | By delay | 25 | **2**, both in the first second | 135 ms | 199 ms | 1.9 to 4.9 MiB |

Each row is one run. No core thread paused for more than 43 ms, so the silences were the network's. One flow carries about 110 MB/s here, and frames of 102 KiB ask for up to 104.
Whether they overrun the path therefore depends on the hosts, and larger frames make it certain.

## The options

| Option | Result |
| --- | --- |
| A fixed window of 2 MiB | Earlier: as many evictions. |
| A window that halves at a loss | Earlier (`e7b1338`, removed in `f5ceee3`): it throttled a long path with random loss, and left up to a third of the requests undecided. |
| **A window that follows delay** (`82ca5a4`) | The table above. It ignores losses, and a unit test holds it to the full rate over a round trip of 20 ms with 1% loss. We did not repeat that case on machines. |
| The same with a queue of 4 ms, or with growth limited to twofold | No fewer silences, in two runs each. Not kept. |
| A replica slows its routers while their commands wait for a frame | No fewer silences, in four runs. Not kept. |

Commands that the link cannot take wait at the sequencer, where routers are served in turn. Heartbeats and retransmissions are never held back. The scenario `bulk-load-floods-a-link` pins it.

That scenario also found two flaws in the window as it was measured above. On a slow path it took its own least queue for a longer path, and after late receipts it overestimated the rate.
Together they overflowed a queue of 25 ms. With both mended the scenario passed 40 seeds of 40.

## A second cause, outside the link

The two evictions that were left came at the very start. In 19 more short openings, each begun within seconds of wiping the disks and starting the nodes, 17 had silences of over 35 ms, and four had evictions.

- They came on all four shards at once, and sometimes with nothing in flight.
- They came as well with a sixteenth of the requests in flight.
- In two of them, a thread on each core saw no stall, and the kernel counted no TCP timeout for the tunnel.
- **After a rest of 18 s there was none, in four openings of four.**

So something that follows a wipe or a start delays the virtual network. We suspect the hosts' work on the memory that nodes have just freed or touched, but did not establish it.

## What is left

| 80 million accounts, with no rest | Seconds | Evictions |
| --- | --- | --- |
| With the window | 130, 135, 175 | 0, 5, 1 |
| Release 0.1, alternating | 60, 75, 65 | 0, 1, 1 |

The five were all on one shard, and each replica was back within 4 s. Four of the six came within 20 s of the start. We have no trace of the other two. So with the frames that `init` writes, these runs do not show that the window
prevents evictions. With spares, such an eviction no longer leaves answers on one disk.

The time is the layout's. All of a shard's 15 GB cross one pair of flows, which at 104 MB/s each takes at least 74 s, and 0.1 spread the same bytes over many. More shards would open faster; we did not measure that.

## Our wrong guesses

- We blamed lost datagrams. The harm is the queue, and a path that loses datagrams at random is not full.
- We blamed the routers' first burst for the silences at the start, and then the load tool's. Limiting either changed nothing.

## Prior work

FAST TCP (Wei, Jin, Low and Hegde, 2006) sizes a window by delay, and BBR (Cardwell and others, 2016) by the delivered rate and the least round trip. The bound on a rate sample is BBR's.
