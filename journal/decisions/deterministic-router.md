# The router under the simulator

The router's decisions were tangled with its threads and sockets, so the simulator ran a stand-in that admitted everything and knew no
datagrams. They are now values with no I/O, which the server and the simulator both drive through four small traits. At 3 million
requests a second the nodes used as many cores as before.

## The problem

Admission, send windows, response batching and both ends of the datagram transport decide what a gateway is told. No seed ran any of
them together with a failing cluster. Only tests on real sockets did, and those cannot be replayed.

## Options

- **Events in, actions out,** as `protocol::Node` works. Every read and write of a socket would pass through a buffer of the router's, on
  the busiest path of the product. We did not build it.
- **Traits for the stream, the cipher, the UDP socket and the core's queues** (`router::io`). The order of work in an iteration stays in
  the deterministic crate, and the compiler inlines the server's implementations.

## Decision

Traits. The parts that run on different threads still share atomic counters, which behave deterministically when one thread runs them all.

We measured it on the first design, on one machine of 32 cores: 2 x 2 nodes, 8 million accounts, 2,000 gateways, 3 million requests a second
for 8 s, three alternating runs of each. The change also moved frames onto the gateways' UDP layer, and all threads onto one wake-up.

| | Before | After |
| --- | --- | --- |
| Cores of all nodes | 13.08, 10.70, 10.67 | 10.73, 10.65, 10.81 |
| Of those, I/O threads outside the kernel | 1.91, 1.92, 1.80 | 2.12, 1.97, 2.03 |
| p50 latency, ms | 15.6, 8.1, 6.9 | 10.9, 7.0, 8.7 |
| p99 latency, ms | 772, 27, 22 | 32, 13, 22 |

The first run before the change shared its host with other work. The I/O threads' own time rose by about 0.15 cores. We since removed one
unpredictable branch for each request, but have not measured that.

Of 1,000 seeds, 341 had refusals by admission, 628 waited for a send window, 611 retransmitted a gateway's datagram and 406 fell back to the
stream. Four planted bugs in this path are caught.

## What failed

With send windows on, the scenario `joiner-fetches-less-than-a-frame` no longer caught its bug. Scripted scenarios pin bugs of the core, so
their routers set neither send windows nor an in-flight limit. No seed builds a queue long enough to start a quota.

## Prior work

quinn-proto keeps its decisions apart from its sockets, and TigerBeetle's simulator runs the real request path.
