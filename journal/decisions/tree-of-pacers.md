# Whom should a node ask for the time in a large cluster?

**Seven nodes of the group above it, in a tree that is at most three steps deep.** A follower is drawn toward those pacers, and no longer toward its own wall clocks. 2027-01-08; this stands.

## The problem

All shards [keep one time](one-time-for-all-shards.md), and every process asked the same seven nodes for it, ten times a second. In [idle clusters of release 0.2](../data/thousand-processes/idle-0.2.txt) with slots of 20 ms, the median node sent about
150 datagrams a second at any size. A pacer sent 167 with 4 shards, 404 with 16 and 1,222 with 64. With 1,000 processes that would be 10,000, and as many back, which is more than a virtual machine of one core can do.

## The options

| Option | Verdict |
| --- | --- |
| Ask the same seven less often | Not built. At once a second, shards that catch up at 1,000 parts in a million part by 1 ms between readings, and the load still grows. |
| Let routers pass the time on | Not built. No answer may depend on a router. |
| A tree of two steps | Not built. Its pacers would each answer some 1,400 questions a second. |
| **A tree of three steps, with five groups below each** | Chosen. A pacer answers about 470 a second at any size, beside 1,000 frames. Up to 24 shards it is the old star. |

No datagram changes. A node of release 0.2 asks the first group, as it always did, and so keeps the same time.

## What failed: the errors added up

A reading is a range, as its delay is not known, and steering moves a clock only into that range. The pull toward the shard's own wall clocks then holds it at one edge. That costs one edge in a star, and three in a tree.
The simulator showed nothing, as its runs of this size last a second, and the pull needs several. So a test drives the real steering for a minute, over two branches whose wall clocks are 40 ms apart. Each way takes 250 µs and an exponential jitter.
These are the greatest skews in µs:

| Mean jitter | The star of 0.2 | Three steps | The star, drawn to the pacers | **Three steps, drawn to the pacers** |
| --- | --- | --- | --- | --- |
| 20 µs | 233 | 245 | 143 | **328** |
| 100 µs | 233 | 295 | 143 | **325** |
| 300 µs | 322 | 534 | 191 | **395** |
| 1 ms | 625 | 1,195 | 332 | **322** |

The bound is 500 µs, and 1,500 between machines. A follower now goes toward the median of its sharpest readings. On quiet links that is worse than before, probably from the first readings, whose delay is not yet trusted. On jittery ones it beats the old star.
A path that is longer one way than the other is not in the model. No steering can see that, and each step may add it again.

    cargo test -p clockwork-protocol three_steps
    SCENARIO_TRACE=0 cargo test -p clockwork-sim --test scenarios idle-processes

## Prior work

NTP's strata are such a tree, and its clock filter also prefers the readings with the least delay.
