# Where does the death of a replica or a router cost its time?

**For a router it is the gateways' pings over TCP, and for a replica the gateways' late move and the backlog that it brings. Nothing has been fixed, and the target of 30 ms is still missed.** Date: 2027-01-10. The pings were [replaced later](../decisions/questions-by-datagram.md).

The traces count what each process does in each millisecond, with the probes of [cheap-epochs.md](../decisions/cheap-epochs.md). They are of a development build of 562976be, with [the ranking of paths](../decisions/ranking-paths.md) and [a patch](../data/rejoin-and-faults/experiment.patch),
on a shared machine with a load of about 120 on 32 cores. That machine could not carry the peak, and its p50 was 13 to 16 ms without any fault. So read them for the order of events, and not for the times.
[The tables](../data/rejoin-and-faults/traces.txt) have the commands' options. They give requests in hundreds, datagrams in tens, and busy time in tenths of a core, each for one millisecond. Nothing was refused, and every check was clean.

## A replica is killed

There were two runs of one shard at a million requests a second, with 1,000 gateways. Their slowest requests took 101 and 112 ms.

| Step | Milliseconds after the kill |
| --- | --- |
| The standby is called | 9 to 12, in both |
| It has its stretch | 19, and 13 |
| The seal | 29, and 19 |
| Both members have begun the next epoch | 37, and 28 |
| Gateways begin to ping, with up to about 100 writes to TCP in a millisecond | 12 to 15 |
| Most of the dead node's gateways move | 36 to 57, and 33 to 57 |
| The survivor's ledger is 14 entries behind | 69, and 75 |

The gateways moved after the shard served again, and much later than the 14 to 21 ms of a quiet machine. Their patience grows with the delays that they have seen, which is the likely cause. The backlog then came all at once, and took the ledger's whole thread.

## A router is killed, and comes back

Two routers with one I/O thread each had 2,000 gateways and 500,000 requests a second. The slowest request took 303 to 455 ms in four runs.

The router that stayed was already swinging before the kill. One round of its I/O thread took 16 to 37 ms, with 450 to 1,500 events on streams, and passed on no request or answer meanwhile. That silence outlasts a gateway's patience, so each one pings, and those pings make the next round.
Gateways wrote to TCP 50 to 100 times in a millisecond, and changed routers about 25 times. Nearly two seconds after the other router's return this had not ended.

## What failed

We guessed that answers would end the silence if a round took fewer streams. With at most 32 in a read, in place of 4,096, it was worse in each of [three alternating pairs](../data/rejoin-and-faults/streams-in-a-read.txt):

| Streams in a read | p50, ms | Slowest request, ms |
| --- | --- | --- |
| 4,096 | 58, 52, 52 | 303, 337, 455 |
| 32 | 99, 93, 92 | 472, 607, 459 |

So the thread lacks time for the pings in any order, and there must be fewer or cheaper ones. A gateway that has datagrams could ping with those, and a router could tell all its gateways at once that it is alive but behind. Neither was built.
