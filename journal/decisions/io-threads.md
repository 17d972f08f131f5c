# Which threads serve the gateways, and when do they run?

*The rule by which the crew grows is replaced in [core-thread.md](core-thread.md).*

**Answer.** I/O threads stay apart from the core thread. A busy one reads once in a slot, just before the core takes requests, and only as many are at work as the load needs.
That is short of our aim of 3 cores at the peak: the routers take about 4.3, and three quarters of that is the kernel's.
**Date:** 2027-01-08. **Status:** stands. It replaces the threads of [gateway-datagrams.md](gateway-datagrams.md).

[The raw results](../data/packets/README.md) have the commits and commands. Figures are from 32 virtual cores that ran nothing else, with 2,000 gateways and 443,000 messages a second,
unless they name the *busy machine*, which we shared with other builds. Each range covers three runs. p99 varied more between equal runs than between most options.

## The problem

At the peak, gateways' packets, their cipher and the threads' wake-ups took 4.2 of the 5 cores that all servers may use, before any of the routers' own work. An I/O thread made four passes in a slot
and slept between them, so both a request and its answer waited for the next pass. And the default of four threads for a replica set was too few for a survivor, which gets all gateways.

## What each change gained

| Change | Routers' cores | p50 ms | p50 ms inside the router |
| --- | --- | --- | --- |
| None, with 4 threads in a node | 4.6 to 4.9 | 4.8 to 5.1 | 2.3 to 2.6 |
| None, with 8 | 6.4 to 6.5 | 5.0 to 5.4 | 2.3 to 2.6 |
| Timed reads and prefetched keys, with 4 | 4.3 to 4.5 | 4.6 to 4.8 | 1.4 to 1.7 |
| The same with 8 | 4.8 to 5.1 | 4.8 to 4.9 | 1.7 to 1.8 |
| The same with 2, each as busy as a survivor's 4 | 3.6 to 3.8 | 5.4 to 6.5 | 1.5 to 2.3 |

**Timed reads.** The core says when it next takes requests. A thread begins its read a *lead* before that, which settles where one read in twenty ends late. It hands over after each batch,
so only the end of a late read misses the slot. Most of the last column's gain is no gain for a gateway: its request now waits in the socket, where the router does not count it.

**Prefetched keys.** The cipher's time was mostly cache misses on keys that are used once in 4 ms. `aws-lc-rs` hides where a key lies, so we call the same library one layer lower, and prefetch the
connections and keys of a whole batch. These two changes were timed only together. In one profile of each on the busy machine, the cipher's functions fell from over 0.27 cores to under 0.15 at half the peak.

**Only as many threads as needed.** By the table, a further thread costs 0.07 cores even with timed reads, and a survivor needs eight. So the connections lie in eight groups, which the first few threads share.
A thread that finds no rest for 4 ms doubles their number. On the busy machine, at 20,000 requests a second, that took the routers from 0.68 cores to 0.30 (one run each).
The 4.3 cores are those of four fixed threads. **The first rule for shrinking made the peak worse:** [on a quiet machine with two shards](../data/syncs/results.md), the routers took 6.6 cores in place of 5.3,
in builds that differed in other ways too. That rule took half as many threads to be twice as busy, and wanted them under 66%, so we suppose that it never shrank. It now allows for a thread's fixed cost, and accepts 80%.
We have timed neither this rule nor a failover on a quiet machine. A stalled thread also looks busy, so a noisy host keeps more at work.

## What did not help

| Option | Routers' cores | p50 ms | Verdict |
| --- | --- | --- | --- |
| A second socket for sending, whose state the arrivals do not touch | 4.0 to 4.4 | 4.6 to 4.7 | Within the noise. |
| Each thread pinned to a core | 4.1 to 4.6 | 4.6 to 5.0 | No gain. |

Both are in [trials.patch](../data/packets/trials.patch). [send-windows.md](send-windows.md) has the options that change the packets themselves.

**Like threads, each with gateways and a part of the ledger,** were not built. By the profile below, they could save at most the wake-ups, and a thread that sends answers for 0.5 ms cannot also close slots on time.

## The floor

One profile on the busy machine, at 240,000 messages a second, had the routers at 1.94 cores: sending 1.20, receiving 0.16, sleeping and waking 0.09, and the rest 0.49, part of which is paid by the request.
So one send takes 5 µs, spread over some fifty functions of the kernel. About half of it is loopback's delivery to the gateway's socket, which a real network would leave to the gateway's machine.
**With a socket for each of 2,000 gateways on loopback, the kernel alone takes an estimated 2.8 cores at the peak.** Letting the load tool's gateways share sockets would lower that figure, but not the cost of real gateways.

Gateways that use TCP alone cost twice as much: 8.3 to 9.1 cores, at a p50 of 5.0 to 5.6 ms and a p99 of 10.0 to 11.5. Four threads in a node could not have carried that.

**AF_XDP is not built.** Packets are indeed the limit, and a probe on veth took 1.5 to 2.1 µs for a message and its answer, against 3.9 to 6.0 with today's calls. That would save an estimated 1.9 cores.
But it cannot serve loopback, needs privileges, and bypasses the host's routes and firewall. Part of the probe's gain is probably the delivery that a real network saves anyway. Measure the plain calls on a real network card first.

When idle, a voter took 0.003 cores and a spare 0.012, on the busy machine and with the benchmark asking for their status. A replica took 0.16 under the profiler, for its frame in every slot. We changed none of that.

## Wrong guesses

- That removing two waits for a pass would take 0.4 ms off the median. It took 0.1 to 0.2, since the lead is a new wait.
- That an option could be judged on a noisy machine by giving it to every second thread. Equal threads differed by up to 46%. One suspect was the round robin that dealt out connections, since homes and standbys
  alternate. Each round now begins at a random thread. We did not measure that alone.
