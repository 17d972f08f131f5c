# The record in etcd

**Replaced** on 2027-01-08: etcd is no longer an arbiter. See [voters.md](voters.md) and [running-voters.md](running-voters.md).

Three replicas outlive two machines only if the arbiter outlives one. The hard part is *when* it is asked: just after a
failure, which may have taken etcd's leader too. All figures are from one 32-core machine, over loopback, with Debian's
etcd 3.4.23 and mutual TLS. "Busy" means a load average of 15 to 60 from other work.

## Time: etcd's `Date` header

Rule 5 wants a second clock, and etcd's API tells no time. The simulator excused a lone replica under such an arbiter.
Naming the exception in the rule would have left a survivor's stepped clock free to carry ledger time hours ahead, for good.
But the JSON gateway is Go's HTTP server, which dates every response. It rounds down to a second, which is the safe side:
a jump goes only as far as clocks say it is *at least*. The price is that a lone replica may begin an epoch up to 1 s behind.

So the clock is no longer optional, a response without a date is no reply, and the excuse is gone. A quarter of the
simulator's runs round the arbiter's clock down. 3,200 fresh seeds passed.

## One round trip for a swap

The usual way compares a revision, which must be read first or remembered, and a restored snapshot reuses revisions. Two keys,
for the epoch and the record, could be deleted by halves. (Both only reasoned about.) Instead the one value begins with its epoch
in 20 digits, and the transaction asks that it lie between two strings. That is the built-in arbiter's rule exactly, it needs
no state in the client, and a copy of a swap is harmless however late. Hence swaps can be hedged like reads.

## The HTTP client

`ureq-proto`, the part of ureq with no I/O, runs over our own rustls and the socket with a deadline that the other calls use.
I did not try all of ureq: I wanted to say how many streams stay open, and to keep name lookups off the path of a failover.
Three streams to each member are kept warm.

| p50 of 300 (longest), `arbiter_speed` | Built-in, quiet | Built-in, busy (5 runs) | etcd, busy (5 runs) |
| --- | --- | --- | --- |
| First read, with its handshake | 1.1 (1.9) ms | 1.7-8 (48) ms | 8-24 (88) ms |
| Read | 0.08 (0.24) ms | 0.02-0.03 (24) ms | 2-27 (101) ms |
| Swap | 0.8 (1.5) ms | 1.8-8 (40) ms | 2.5-16 (66) ms |

etcd's calls have no figures from a quiet machine.

## Election settings

From the leader's end until a read and a swap are done, the first 50 ms being spent as nodes would, in missing a replica. Busy,
and with the first, fixed pace of hedging:

| Heartbeat, election | Leader killed: p50, longest | Leader silent: p50, longest | Trials of each |
| --- | --- | --- | --- |
| 100, 1,000 ms (etcd's default) | 1.2 s, 1.9 s | not measured | 25 |
| 10, 100 ms | 168, 369 ms | 145, 266 ms | 25 |
| **10, 50 ms** | 68-96, 233 ms | 71-83, 181 ms | 115, in five runs |

At 50 ms the election mostly overlaps `crash_after`. What a payment sees, as the longest wait in `bench` on 3x2 nodes, with every
answer checked and none refused:

| A replica is | Quiet, 500,000/s, three runs | Busy, 100,000/s, one run, fixed pace |
| --- | --- | --- |
| frozen | 74, 78, 76 ms | 88 ms |
| killed with etcd's leader | 108, 75, 82 ms | 122 ms |
| frozen with etcd's leader | 97, 87, 80 ms | 202 ms |

## Hedging, and how it brought etcd down

A follower says nothing for seconds about a proposal that it passed to a dead leader, so asking each member once is not enough.
The first version sent a call again every 10 ms. It passed every test on 32 cores. Pinned to two busy ones, a cluster of six nodes
never began: unanswered attempts hold their streams, so each hedge was a handshake, 600 a second, and etcd never caught up.

Now the gap doubles after every six hedges, up to 160 ms, and recovers only with time (`pace.rs`). `etcd_and_two_of_three_killed`,
same seed, busy:

| Pinned to | Fixed pace | With the back-off |
| --- | --- | --- |
| Two cores | 7, 7 and 51 s, and the failure above | 3, 4 and 5 s |
| One core | failed 3 of 3 | 30 s, and **failed 2 of 3** |

On one shared core the cluster now starts and fails over, but a rejoin still waited in vain for 60 s. etcd logs late heartbeats
throughout, and the nodes' threads outrank it. Raising etcd's priority is untried.

## An authority apart

Signing members with the cluster's authority would have let every gateway write the record, since etcd knows no roles. With a second
authority, our own etcd and an operator's are the same three files to the client. It has no revocation, and an operator's key can
now replace a record, which the built-in arbiter forbids.

## Wrong guesses

- I allowed TLS 1.2 for etcd, remembering that 3.4 spoke nothing later. Debian's speaks 1.3, so that is gone again.
- I expected reads to hang for 500 ms after an election, and planned to send them through etcd's log. It did not happen in 230
  trials, though etcd does log such retries when it is starved.
