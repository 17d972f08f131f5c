# A lone shard that is offered too much

On separate machines, one shard that decided 2.8 million requests a second fell to 1.4 when offered 3.4. We suspected the door's
ration, and then the tunnel. We ran 2 × 1 nodes of 8 cores, with 250 gateways on four machines, a million bare accounts and no check.
These machines were faster, and carried 3.4 million, and once 4.2. Each row is one run.

| Code | Offered | Decided | What happened |
| --- | --- | --- | --- |
| `22a2ae6` | 6 million for 8 s; 8 million for 12 s | 4.3; 4.0 million | Nothing. Overload alone is no collapse. |
| | 3.4 million, and a pause of 0.4 s | 0.6 to 2.3 million for 3 s | The paused node rejoined. |
| | 6 million for 25 s | **0.6 to 1.1 million** for 5 s, and again later | Twice a node left, as its clock was "outside the skew bound". |
| The least delay is remembered | 6 million for 50 s | 4.3 million | Nothing. |
| | 6 million for 20 s | **1.4 to 2.8 million** for most of 12 s | Skew again, and [seven missed admissions](catching-up.md). |
| Each reading's own delay | 6 million for 40 s | 4.3 million | No eviction, but skews of 3.8 and 5.8 ms. |
| | Then a pause of 0.4 s | 1.9 million for 4 s | The paused node rejoined. |
| No slewing back behind a queue | 8 million for 48 s | **4.2 million**; 3.6 in the worst 6 s | No skew over 0.6 ms. |

## The cause

An overloaded link has a queue of many milliseconds that lasts for seconds, mostly in one direction. It misled the clocks in three ways.

1. The delay of a reading was taken to be half the least round trip of the last half second. With a queue one way, that is wrong by half
   the queue. A peer's least delay is now remembered for minutes, and a clock is blamed only for what the rest cannot explain.
2. While the queue grew, even the best reading of a window was later than that round trip allowed. Its own delay is now used.
3. The other's wall clock also came late, so the node behind the queue slewed back, at 5 ms a second, just when it could not follow.
   That skew was real. The queue now counts as doubt about the wall clocks too.

So a healthy node left. It came back as a joiner, which must gain on a source that is at its ceiling, and for that it has the lanes halve
their frames until it does. **That halving was the lost rate.**

## What is left

A node that really is evicted during an overload still costs about half the rate for some seconds: 1.9 million against 0.9 with one call
in flight. That is the price of getting the second copy back, and we left it. A bound on the queue itself, by congestion control on the
links, was not tried. The tunnel dropped up to 1,500 datagrams a second, and a decided request waited 200 ms in the median and 1.2 s at worst.

The simulator has no queues on its links, and so found none of this.
