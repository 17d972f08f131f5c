# Can one edge on four cores carry 400,000 authorizations a second?

**Answer.** By HTTP only in batches: with ten in a call it takes 3 cores. Single calls rose from about 85,000 a second to 124,000, and ISO 8583 from 104,000 to 290,000.
**Date:** 2027-01-08. **Status:** stands. It replaces the threads of [edge.md](edge.md).

[The raw results](../data/packets/README.md) have the commits and commands. Rates are the medians of three runs on 32 virtual cores that ran nothing else, with more offered than the edge could take.
Profiles are from a shared and busy machine.

## The problem

All connections shared one work-stealing runtime. Each request woke the client's thread, which sent it at once and later woke its task, and each cloned half a dozen reference counts that all cores shared.

## What changed

These landed together, and were timed only together. The benchmark changed with them: its HTTP client is cheaper, and its threads keep off the edge's cores. **Part of the gain is probably the benchmark's.**

- Each core has a runtime of its own, and a connection stays on one. The price is that a single ISO 8583 connection can use only one core.
- The client's thread queues replies for that worker, which takes them in batches. While requests keep coming, it takes them every 0.2 ms. That thread fell from 4.4 µs for a request to 1.9.
- A connection's requests share one reference count. JSON is read without tracking the path, and read again if it has a mistake.

Later, an ISO 8583 message got one buffer for all its fields. On an overloaded machine, a message then took 10 to 13 µs of the edge's time in place of 15 to 16, in three alternating runs. The rate above is from before that.

## Why single calls stay far from it

The aim allows 10 µs for a call. A bare TCP echo over 2,000 loopback sockets [takes 11](gateway-datagrams.md), before TLS and HTTP. The edge takes 30, and its profile is flat: one function of the kernel has 7%, and no other
has 3%. We take that for cache misses, since each call finds its connection's state cold in the kernel, rustls, hyper and tokio alike. A parser of our own could not reach the aim either.

Only fewer packets can. Batches give that today. HTTP/2 would give it to single calls, but needs new bounds on what one caller may hold, and was not built.

## A wrong guess

Each connection polls the signal for draining, under a lock that all threads share. We moved that into a task of its own, and polling the task took five times the share of the profile. It was taken out again.
