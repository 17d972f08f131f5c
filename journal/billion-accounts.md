# Can three sites carry a billion accounts through an upgrade, a doubling and the loss of a site?

2027-01-08; open.

## The questions, written before the machines were taken

A billion accounts in two replicas, and their copies during a split, do not fit one machine of 128 GiB. Sites have so far run only behind [a delay line](sites.md).

1. At a quarter of the size, with each machine as loaded as at full size: how fast do the accounts open, is anybody evicted, and what do an upgrade, a doubling and a site's loss cost?
2. The same at full size, beside the floor on the same machines.

## A quarter, with release 0.2

Eleven virtual machines of four cores were in three sites 2 ms apart: three shards of two replicas, four routers and a witness. Four more sent 750,000 requests a second through 500 gateways for 420 s.
The hosts took up to 1.5 cores from a machine. [The time line](data/billion-accounts/quarter-0.2.txt) has the median and the worst p99 of each ten seconds.

| What happened | Slowest request in those 10 s, ms |
| --- | --- |
| Nothing | 43 to 58 |
| A site was cut off | 75 |
| It came back after 30 s | 92 |
| Every process was restarted in turn, in 106 s | 48 to 124 |
| Nothing, in the last three minutes | 48 to 259 |

250 million accounts opened in about 90 s, with no eviction. None of 315 million requests was refused or unknown, and the check of one account in 500 was clean. The median was 12.3 ms and p99 41 ms.
One replica was evicted for 35 ms by a false alarm. The restarts were meant to be an upgrade, and [found a bug](bugs/restart-ignores-a-changed-link.md) instead.

The floor then ran on three trios of those machines, each with one shard's traffic, beside the idle cluster. One gave 7.3 and 16.6 ms. The other two stopped, probably at a lost packet, which the floor does not repair. Until then their p99 was 28 and 30 ms.
