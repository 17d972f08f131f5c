# How should a gateway ask a silent router whether it is alive?

**Answer.** By datagram, for the first 60 ms of the silence. After a router's death at the peak the other routers now recover, where they used to stay overloaded by pings: the run's p99 fell from 114 ms to 35, and its slowest request from 195 to about 90.
A replica's death costs 45 to 60 ms with or without the change. **The target of 30 ms is missed for both.**
**Date:** 2027-01-10. **Status:** stands. It follows [the first traces](../runs/where-a-fault-costs-time.md).

## The problem

A gateway pinged on its TLS stream after 11 to 15 ms of silence. It pinged its standby 3 ms later, and at 19 ms its datagram transport asked on the stream too. Each of those costs a router a read and a write of its own, while datagrams come and go in batches.

A router that has just inherited another's gateways falls behind for a moment. Their pings then make its next round longer than their patience, and so bring the next pings. In the trace, rounds of the I/O thread grew from 1 ms to 22 and 34.
Gateways wrote to TCP 85 to 135 times in a millisecond, and changed routers up to about 30 times. Nearly two seconds after the dead router's return this had not ended.

## The rule

- Where a silence called for a ping, the gateway sends a *question*: a note that asks for a note. Anything that comes from the router is the reply. Every router with datagrams already answers those, so nothing changes on the wire, and releases can be mixed.
- A ping is still used where only it will do: on an idle connection, to time a slow link, until the round trip is known, without datagrams, and once the silence has lasted for the whole patience.
- The wait before a question is repeated on the stream doubles from 8 ms up to 32 each time that nothing was lost after all. A loss resets it.

The price is paid in a double fault. If the home dies while the standby's datagrams are newly blocked, the gateway moves after up to 60 ms, and not after 17.

## The options

| Option | Verdict |
| --- | --- |
| Do nothing | The routers stay overloaded. |
| Read fewer streams in a round | [It was worse](../runs/where-a-fault-costs-time.md#what-failed). |
| A ping and a pong of their own in datagrams | It needs a new version of the gateway protocol, and the notes already do it. Not built. |
| A busy router holds its pongs back | That would help old gateways too, as each has one ping at a time. But they would take the router for slow and shun it. Not built. |
| Count a question's reply as a pong in all respects | An answer that was already on its way would make the round trip seem too short, and a slow link prompt. Not built. |
| **Questions for silences, and pings for the rest** | Chosen. |

## Measurements

These are release builds of e5a609ba with the change and [probes](../data/questions-by-datagram/probes.patch), which also switch it off. They ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else, at 3 million requests a second from 2,000 gateways.
Nothing was refused, and every check was clean. [The results](../data/questions-by-datagram/runs.txt) have rows of the traces. `python3 x.py` in the patched tree repeats them.

One of four routers, each with one I/O thread, was killed and started again 1.5 s later. There was one run of each.

| | Pings | Questions |
| --- | --- | --- |
| p50 and p99 of the 6 s, ms | 31, 114 | 9, 35 |
| Slowest request within 0.5 s of the kill, ms | 195 | 57 |
| Slowest request until the return, ms | 194 | 90 |
| Slowest request 1.8 s after the return, ms | 92 | 16 |
| Writes to TCP in a millisecond, while it was away | 86 to 94 | 1 to 9 |

The 90 ms came 0.9 s after the kill, while gateways dialled their next standby.

| A replica set is | Slowest request with pings, ms | With questions, ms |
| --- | --- | --- |
| Killed | 104 (the host took 4.6 s), 48 | 45, 60 |
| Paused for 40 ms, and admitted again | Not run | 45, and 40 at the admission |

**The two parts of the rule were not timed apart.** In a test of a router that pauses for 25 ms twenty times, the longer wait leaves two questions on the stream.

## A wrong guess

We expected the kill of a replica to gain too, as the survivor got 150 pings in a millisecond just before its load doubled. They are gone, and the slowest request is no quicker. The survivor has eight I/O threads, and they had time to spare at that moment.

## Where a replica's death spends its 45 ms

| Milliseconds after the kill | What happens |
| --- | --- |
| 0 to 13 | The silence lasts long enough, the standby fetches its stretch, and the survivor seals. |
| 14 to 21 | The next epoch begins. The dead replica's gateways move at 15 to 23, with requests that are by then up to 25 ms old. |
| 18 to 33 | The backlog waits for its commit: 9 to 15 entries, against the usual 2, while the ledger is nearly level. The survivor's own syncs take about 1 to 3 ms, so it is probably the new witness that lags. |
| 30 to 42 | The answers leave. The I/O threads take 7 to 8 of their 8 cores, against the usual 5. |

The moved requests are 25 ms old before anything can be done for them, and an answer takes 5 at best. So 30 ms needs an earlier move as well as a witness that is level at once. The survivor could tell its idle connections that their home has been evicted, which it knows 3 to 8 ms before they do.
