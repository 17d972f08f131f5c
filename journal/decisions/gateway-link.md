# The link between gateways and nodes

## The problem

2,000 gateways send 3 million requests a second, and all nodes together may use 10 cores. A core echoes about
200,000 small TCP messages a second, so the link has to be designed around messages, not requests. It must also
move a gateway off a dead node in well under 150 ms, without moving it off one that is only waiting.

## How it was measured

A throwaway program ran the real door and the real driver in one process over loopback, with a pretend core that
answers two slots after it takes a request (about 2.5 ms of every wait below). There was no TLS. Load was open
loop: evenly spaced requests, each to a random gateway. Each run measured 2 s. The machine had 32 cores and **was
busy** with builds (load average 9 to 15), so the tails are noisy. Unless said otherwise
it is one lane's share of the peak on a grid of eight: 250 gateways, 375,000 requests/s, two door threads.

## Turns

| Period | Messages/s | Door's cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| none | 301k, 256k | 1.77, 1.91 | 4.6, 5.5 | 7.5, 7.8 |
| 1 ms | 164k, 182k | 1.49, 1.45 | 4.8, 4.3 | 8.7, 6.2 |
| 2 ms | 118k, 118k | 0.95, 1.22 | 4.4, 4.5 | 6.0, 7.2 |
| 4 ms (what the door chose) | 62k, 62k | 0.87, 0.67 | 5.3, 5.2 | 7.5, 7.4 |

Without turns both ends were near saturation and waited as long as with them, at more than twice the cost. The
door therefore picks the shortest period that keeps its lane under 50,000 messages/s, up to 4 ms. A turn is sent
as "first in so many microseconds", so gateways need no synchronized clock; drift only shuffles the phases.

| Other loads, one run each | Period | Door's cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 1,000 gateways, 1.5 M/s, four threads | 4 ms | 2.73 | 6.5 | 11.6 |
| 1 gateway, 1 M/s, one thread | 0.25 ms | 0.19 | 3.5 | 9.2 |
| 2,000 gateways, 10,000/s | none | 0.41 | 3.1 | 3.9 |
| 2,000 idle connections | none | 0.025 | | |

**This is the next bottleneck.** A message and its answer cost the door 9 to 14 µs. At the peak's 500,000
messages/s that would be 4.5 to 7 of the 10 cores. In a profile 89% of the door's time was in the kernel: 55% in
writes (35 points of that are the *gateway's* TCP work, which loopback charges to the writer), 13% in reads, 8% in
resting and 7% in the poll. The three profiled runs took 0.68, 0.81 and 0.70 cores, at p99 7.4, 11.2 and 15.0 ms.

One thread for a lane was cheaper than two: 0.63, 0.49, 0.50 cores against 0.73, 0.76, 0.58, at p99 11.5, 8.1,
8.0 ms against 10.1, 8.0, 7.8 (all with the resting driver described below).

## Resting instead of being woken

A busy door thread sleeps between rounds, so that neither packets nor the core have to wake it.

| A round at most every | Door's cores | p50 ms | p99 ms |
| --- | --- | --- | --- |
| (no rest) | 0.88, 0.79 | 4.9, 4.9 | 7.1, 7.5 |
| 0.25 ms (kept) | 0.87, 0.67 | 5.3, 5.2 | 7.5, 7.4 |
| 0.5 ms | 0.68, 0.72 | 5.6, 6.0 | 9.4, 13.2 |

The guess was that wake-ups would be the larger part of the cost. They are not: a quarter of a slot costs 0.3 ms
and saves no more than the noise between these runs. It is kept for now, and wants measuring on a quiet machine.

A second wrong guess was that the door pays for waking the gateways' threads. Resting the driver too did nothing
for the door (0.73, 0.76, 0.58 cores without; 0.73, 0.76, 0.58 at 0.2 ms; 0.76, 0.72, 0.62 at 0.4 ms). At 0.2 ms
it saved the driver 6 to 23% and added 0.2 to 0.6 ms at p50. It was dropped. (Without it p99 was 7.6, 11.6, 7.3 ms;
at 0.4 ms it was 8.7, 9.3, 10.6.)

## Choices that were only reasoned about

**Fair shares.** Credits sent to gateways cost messages, and strand room with those who do not use it. An equal
share (room over connections) is tiny with 2,000 modest gateways, and leaves the greedy to split the spare room by
who shouts loudest. Instead a connection may hold at most three times the room that is still free. That converges
on max-min shares, needs one shared counter, and always leaves a little for a newcomer. The price is that a lone
gateway can use only three quarters of the room.

**Who says that a node is alive.** If only answers counted, every failover between nodes would send all gateways
to their standbys and double the backlog. If the door's threads answered pings on their own, a frozen core would
keep its gateways for ever. So the threads answer, but only within 20 ms of the core's heartbeat. That covers all
that they write: a frozen node's room fills, and its `overloaded` refusals would look like life too.

**Counting silence.** Time since the last byte blames the node when the gateway was the one paused. The client
counts four checks, 15 ms apart, and a check that comes late still counts once.

**Keeping a silent node's connection.** Closing it is simpler, but then a 70 ms pause ends in thousands of
handshakes. The requests move at 60 ms; the connection stays for 2 s more, and its late answers still count.

**Late answers.** Generation numbers in tags and tickets wrap within seconds at these rates. Instead neither end
uses a tag or a seat again while an answer for it can still come.

**`overloaded` after an attempt that may have landed** cannot be reported as a refusal. Reporting `unknown` at
once would turn the burst after each failover into work for the caller, so it is retried until the deadline.

**Waits under a millisecond.** The driver calls `ppoll` on its poll's descriptor. A timer descriptor would cost as
many calls, and one more thing to keep in step.
