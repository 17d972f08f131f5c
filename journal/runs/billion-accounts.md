# Can three sites carry a billion accounts through an upgrade, a doubling and the loss of a site?

**They carried 3 million requests a second for 30 minutes with no wrong answer, but the targets were missed.** 229 requests in a million were refused or unknown, and about 870 were later than 1 s or unanswered, where one was allowed.
Seven of eight shards were split. By a mistake of ours no process ran release 0.2, so the upgrade was only a restart and a finalizing. The hosts were so busy that the floor's p99 was 83 to 190 ms. 2027-01-08; [repeated](billion-accounts-again.md) on 2027-01-10.

## The questions, written before the machines were taken

A billion accounts in two replicas, and their copies during a split, do not fit one machine of 128 GiB. Sites have so far run only behind [a delay line](../decisions/sites.md).

1. At a quarter of the size, with each machine as loaded as at full size: how fast do the accounts open, is anybody evicted, and what do an upgrade, a doubling and a site's loss cost?
2. The same at full size, beside the floor on the same machines.

## A quarter, with release 0.2

Eleven virtual machines of four cores were in three sites 2 ms apart: three shards of two replicas, four routers and a witness. Four more sent 750,000 requests a second through 500 gateways for 420 s.
The hosts took up to 1.5 cores from a machine. [The time line](../data/billion-accounts/quarter-0.2.txt) has the median and the worst p99 of each ten seconds.

| What happened | Slowest request in those 10 s, ms |
| --- | --- |
| Nothing | 43 to 58 |
| A site was cut off | 75 |
| It came back after 30 s | 92 |
| Every process was restarted in turn, in 106 s | 48 to 124 |
| Nothing, in the last three minutes | 48 to 259 |

250 million accounts opened in about 90 s, with no eviction. None of 315 million requests was refused or unknown, and the check of one account in 500 was clean. The median was 12.3 ms and p99 41 ms.
One replica was evicted for 35 ms by a false alarm. The restarts were meant to be an upgrade, and [found a bug](../bugs/restart-ignores-a-changed-link.md) instead.

The floor then ran on three trios of those machines, each with one shard's traffic, beside the idle cluster. One gave 7.3 and 16.6 ms. The other two stopped, and until then their p99 was 28 and 30 ms.
We blamed lost packets. But the floor's largest datagram was just over the MTU, and with smaller ones it no longer stopped.

## Full size

The servers had 56 machines with 256 cores. Two sites each had eight replicas and eight spares of five cores, and ten routers of four. The third had four witnesses. Ten more machines sent the load through 2,000 gateways.
The build is `c196ad6c`, which lacks [the cheaper epochs](../decisions/cheap-epochs.md), the growing patience and [the gentler splits](../decisions/gentle-splits.md).

    clockwork load --part I/10 --meet HOST:7900 --accounts 1000000000 --opening-balance 1000000 --limit 0 \
        --gateways 2000 --rate 3000000 --seconds 1800 --history FILE --history-share 0.001

**We gave up a first attempt,** on release 0.2, at 600 million accounts. The hosts took 2.9 and 2.2 cores from the two machines of one shard, and its syncs took 23 ms. **We then exchanged the seven machines that lost most to their hosts.**
Others became as bad within minutes.

The billion accounts then opened in 5.5 minutes, where 15 were allowed. But the replicas of one site alone were evicted nine times meanwhile, where no eviction was allowed.
[The time line](../data/billion-accounts/full-size.txt) has each ten seconds of what followed.

| Minute | What happened | Refused | Unknown |
| --- | --- | --- | --- |
| 0 to 1 | The routers still had the send windows that `init` had chosen. | 12,055 | 74,073 |
| 1 to 13 | The routers, the voters and one replica set were restarted in turn. | 1,072 | 0 |
| 13 to 17 | Version 15 was finalized. Each replica set was then restarted all at once, by hand. | 97,140 | 0 |
| 17 to 22 | Six shards were split at once, in 56 to 158 s each. A seventh took 293 s. | 682 | 0 |
| 22 to 28 | The witnesses' disks were full. We emptied them, and made their logs smaller. | 11,478 | 133,225 |
| 28 to 30 | One site was destroyed. The last 40 s had no miss. | 759,586 | 144,908 |

The median was 25 ms and p99 273 ms. Nothing stayed unsettled, and the check of 187 million records was clean.

Just afterward the floor ran for 15 s on six trios of the machines that were left, with both replicas in one site. Its medians were 9 to 54 ms, and its p99 was 83, 117, 132, 153, 165 and 190 ms.
So our p99 was 1.9 times the floor's median, and the aim was 1.25.

### What broke

1. **`init` allowed too many packets for this network.** With 100 gateways each, the routers sent and received up to 100,000 datagrams a second, and p99 was about 800 ms. With `send_window_budget_per_s = 15000` it fell to about 100 ms.
   The budget should follow what the path carries. That is not done.
2. **`clockwork restart` waited for a whole cluster, which never came.** Up to four of 16 replicas at a time were kept out as slow, and it made no progress for six minutes. We stopped it, and set `evict_slow_replicas = false`.
   It could wait only for the next node's own shard. That is not done either.
3. **One replica could not catch up** on its starved host, and a spare replaced it. Its shard could not be split meanwhile, and afterward a spare was missing.
4. [**The splits filled the witnesses' disks.**](../bugs/split-fills-the-witnesses-disks.md) The command now checks for that.
5. **The loss of the site refused requests,** unlike at a quarter of the size. We did not find out why. Four witnesses had to take 15 shards, and one of them may still have had a full disk.
