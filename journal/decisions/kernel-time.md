# Why does the kernel take 8.5 µs for a gateway's message, when a probe takes under 4?

**Answer.** Mostly because the probe was too easy. On one host it takes 5.0 µs flat out, and 6.9 once it is paced and spread over threads as a router is. The product took 8.2 to 11 there, with up to a quarter more replies than messages.
**So there were never two cores to be had from the system calls.** We removed the needless replies, calmed the crew, and made the client and the load tool cheaper. What remains falls only with fewer messages.
**Date:** 2027-01-10. **Status:** stands. It replaces the crew's rule in [quick-crew.md](quick-crew.md).

[The raw results](../data/kernel-time/README.md) have every run. Figures are from 32 virtual EPYC cores, with 2,000 gateways and two shards, unless they name the *busy machine*, a Xeon that we shared with many builds.
**The host was noisy: most runs had whole cores stolen.** So counts of packets can be trusted, cores to about 0.4, and latencies only where we say that a run was quiet.

## The problem

At 3 million a second the I/O threads took 6.1 of the servers' 11 cores, and 4.1 of those were the kernel's. An earlier probe had needed 3.2 to 3.9 µs for a message and its answer, which would be 1.8 cores.

## Where the time goes

[ladder.c](../data/kernel-time/ladder.c) adds the product's conditions to a bare echo, one at a time. These are µs of the server's CPU for a message and its answer. Differences under 0.8 are noise.

| Conditions | EPYC, one run | Busy machine, two runs |
| --- | --- | --- |
| One thread at each end, flat out | 5.0 | 4.8, 4.6 |
| The gateways' sockets in an epoll set | 5.0 | 5.0, 5.0 |
| Paced, on 8 threads that wake once a millisecond | 7.7 | 5.5, 5.4 |
| Paced, with epoll | 6.8 | 5.5, 5.2 |
| **The same, with 2 KiB touched for each message** | **6.9** | **5.6, 5.5** |
| That on 4 threads | 5.9 | 5.1, 5.0 |
| That on 16, as the product had at the peak | 8.0 | 6.3, 6.2 |
| On 8, with a second socket for sending | 7.2 | 5.7, 5.8 |
| On 8, bound to any address, which saves a look-up | 6.7 | 5.4, 5.3 |
| On 8, with gateways that sleep in their epoll set | 8.9 | 7.1, 6.7 |
| The product, in the kernel | 8.2 to 11 | 5.8 |

In a profile of the product on the busy machine, a reply took 3.7 µs and receiving 0.9. Delivery to the gateway was 45% of sending, and a quarter of that went to its epoll set. The route took 5%,
freeing buffers that other cores had read 7%, and the first touch of a new buffer 8%. No function had over 8% of the kernel's time.

## What each change gains by itself

**A healthy router is no longer asked.** A batch asked for a note if its predecessor had waited 3 ms, which is less than a send window. It now asks after 6 ms without any answer, and a ping waits for a period and 7 ms.
Replies fell from 1.17–1.25 for each message to 1.07–1.12, and to 1.02–1.03 in quiet runs. The I/O threads took 5.5 to 6.2 cores against 6.1 to 6.7.
The price is that a frozen router is suspected up to 6 ms later. That did not show: in the two quieter runs of each with a frozen replica set, the slowest request took 41 and 55 ms, against 55 and 70.
We first tried 7 ms. With windows of 6 ms, the gateway's own question then left just before the note came, and a test caught the extra packet.

**The crew follows its steady work.** It doubled after 4 ms without rest, which any short pause brings about, and so moved the connections back and forth. It now doubles when a thread is 85% busy for 25 ms,
and halves only if that leaves 30% to spare for 100 ms. That margin is what the slow crew of [quick-crew.md](quick-crew.md) lacked. In quiet runs p99 was 8.6 against 8.2 ms at 0.5 million a second, and 9.4 and 10.0 against 11.9 at 1 million.
**At the peak it saved no cores that we could see.** We suppose that two threads in a node would be too near 70% there, so that it stays at four.
A thread for each 60,000 messages a second was the other option. A fixed crew had gained 0.2 to 0.6 cores in an earlier trial, but three threads for 1,000 gateways saturated on a slower host. A message also costs twice as much by TCP. So we size by time.

**The client takes its cache misses together.** A thread with 140 gateways finds each one cold. The driver now prefetches six at a time, a busy gateway keeps its next send window in place of finding it anew, and the clock is read once for a datagram.
The load tool's user time fell from 4.6–5.0 cores to 3.8–4.0. On the busy machine the prefetching gave all that we could see, so the other two are unproven by themselves. Huge pages for the whole heap gained nothing.

**The load tool has a third of the cores for its senders,** in place of seven sixteenths. Ten took 8.0 and 8.8 cores, where fourteen took 9.2 twice. The median outside the servers was 2.8 and 3.0 ms, against 2.7 and 3.1.

## The send window

With 5 ms in place of 4, the I/O threads took 4.8 to 5.3 cores against 5.7 to 6.2, and all servers 9.6 to 10.3 against 10.6 to 11.1. Those runs were too noisy for latencies.
Earlier trials found 0.2 to 0.5 ms more at the median, and from nothing to 1 ms more at p99. **The window stays at 4 ms,** because the median misses its target of 5.5 ms even so, and 5 ms would not bring the cores to 7.5.

## What we did not build

- **Sharing a socket among the load tool's gateways** would make the benchmark cheaper, and no real gateway.
- **Windows that are aligned to the router's reads** could save up to the 0.5 ms for which a message lies in the socket. But a gateway is up to 0.25 ms late both in hearing of its window and in sending, which leaves about 0.15. [An earlier trial](send-windows.md) gained nothing.
- **AF_XDP** saved a probe 40% on veth, but cannot serve loopback.
- **A cipher of our own.** The library's takes about 0.3 µs each way, and is not our subject.

## Wrong guesses

- That the gateways' epoll sets, or contention between sending and receiving on one socket, explained the gap. Neither shows above the noise. Waking a gateway's thread does, but the load tool's threads sleep on a timer.
- That the earlier probe's 3.2 µs and the product's 8.5 could be compared. The hosts alone differ by more than most options do.
