# Where does a change of epoch spend its time under load, and what can be removed?

**Answer.** Most of it is work that the fault itself causes: pings, repeats and frames that are applied twice, all on threads that are sized for the calm. Seven changes together take a kill at 3 million a second from
88 to 101 ms down to 58 to 77. **The targets of 30 ms for a fault, 100 ms for a return and 30 s for a blank replica of 15 GB are all missed.**
**Date:** 2027-01-08. **Status:** stands. It follows [fast-failover.md](fast-failover.md) and [coming-back.md](coming-back.md).

## The problem

At 3 million requests a second a kill cost the slowest request 85 to 94 ms, and at 500,000 only 19. So probes were put into a copy of the tree, which count for each process and millisecond its datagrams, pings, backlog and busy time.
The traces are of one shard at 1.5 million a second, with 1,000 gateways. The machine was shared and busy. The same program's slowest request in a drain was 24, 138 and 588 ms within six minutes, so the table gives what the probes counted, where they did. **No change was timed alone.**

## What the traces showed

| Seen in release 0.2 | Change | Seen afterwards |
| --- | --- | --- |
| While no answers came, every gateway pinged over TCP, up to 250 times a millisecond in all. The pongs filled the survivor's I/O threads just as its load doubled. | A batch asks for a sign of life after 3 ms without an answer, and the reply is an empty datagram. A link that does not serve gets no fast pings. | About 115 a millisecond, and none to the survivor until gateways try their standby. |
| The survivor woke more I/O threads 8 ms after the gateways had come. | It wakes them as soon as a member is quiet or drains. | Not counted. |
| All 500 gateways went home within 10 ms of a rejoin, onto cold threads. About 200 went back to a node that had woken and did not yet know that it was evicted. | They return at random, 50 to 250 ms after the home serves again. | Not counted. |
| The woken node forwarded some 10,000 requests that had been repeated elsewhere. At 800 ns each they put the survivor 11 entries behind. | Such a node forwards two batches to each shard in a slot. | 3 entries behind in one trace, but 16 in a later one, in which it still got some 1,000 answers a millisecond. |
| Frames that were in the log but not applied at the seal were framed again, and applied a second time as retries. | Rule 7: the only replica of the old or the new epoch answers them from their own entries. So it also admits a joiner without first working off its backlog. | Scenario `rule-7-answers-what-has-landed`. |
| On a real disk the swap took 6.8 ms, for two syncs of the voters, and the read before the seal could wait for another shard's. | Promises are fetched while the limit of silence runs out, and a plain read waits for no sync. | On the quiet machine, the median swap fell from 3.2 to 2.0 ms. |
| A joiner was ready once its disk had caught up, whatever it had left to apply. | It is ready with 256 KiB to apply at most. | Not counted. |

The model of the voters has both of their changes. Its four new bounds pass, with 12,510 to 79,914 states.

## Whole runs

The figures are the slowest request and the time until the paused replica set is back, in milliseconds. These [runs](../data/cheap-epochs/peak.txt) alternated on a quiet machine with 32 cores, with two shards.
Steal was 0.11 s at most, no request was refused, and every check was clean.

| | Without these changes | With them |
| --- | --- | --- |
| Kill at 3 million | 88, 101, 98 | 66, 58, 77 |
| Pause at 3 million | 108, 77, 87 | 75, 82, 78 |
| Back in | 235, 226, 213 | 219, 201, 167 |
| Pause at 2 million | 110, 74, 85 | 66, 58, 78 |
| Back in | 116, 107, 127 | **157, 164, 143** |

Only the kill's gain is clear of the noise. The return at 2 million is slower, probably because the joiner now applies its backlog before it is admitted, and no longer while requests wait.

At half the peak, on the busy machine, there was one run of each. [half-peak.txt](../data/cheap-epochs/half-peak.txt) has all runs.

| Program | p50 | Kill | Pause | Back in | Drain |
| --- | --- | --- | --- | --- | --- |
| 0.2, in the one quiet minute | 4 to 5 | 36 | 30 | 67 | 24 |
| 0.2, beside builds | 10 to 21 | 142 | 207 | 87 | 138 |
| The first four changes, beside builds | 5 to 6 | 64 | 44 | 142 | 26 |
| Those and more, beside builds | 10 to 11 | 77 | 80 | 116 | 52 |
| 0.2, in turn with the next row | 8 | | 96 | 179 | 49 |
| All, with the ledger's own thread | 7 to 11 | | 89 | 111 | 81 |

These follow the machine's noise, and show no gain.

## A blank replica set of 15 GB

There was one run on the quiet machine, at a million a second. It was stopped at least 55 s after the wipe, before it had ended, so it gave no latencies. These runs had one shard at 500,000 a second, on the busy machine:

| State | Copying | Loading | Catching up | Back in | p99 while copying |
| --- | --- | --- | --- | --- | --- |
| 2 GB, disk in memory | 2.6 s | 1.7 s | 0.5 s | 4.8 s | 6.7 ms |
| 1.2 GB, real disk | 3.1 s | 1.4 s | 2.7 s | 7.3 s | 11.3 ms |
| The same, with the rate fixed at 750 MiB/s | 3.0 s | 1.3 s | 2.2 s | 6.5 s | 7.9 ms |

We had guessed that [the pacing](pacing-copies.md) was to blame, but a fixed rate copied no faster. The three stages run one after another, and would add up to over 40 s for a shard of 7.5 GB.
Loading parts as they arrive, and fetching the log meanwhile, are the next steps.

## Wrong guesses, and what is left

- Retries were thought to be the largest part. At half the peak the pings and the woken node's repeats were larger.
- With two replicas or more in both epochs, frames are still framed again, because the other replica's results (Rule 4) are dropped at the seal.
- At the peak the standby takes its base 9 to 15 ms after the last entry, and the seal comes 2 to 12 ms later. The next epoch begins about 5 ms after that. The other 40 to 50 ms are spent on the backlog.
- Gateways move 14 to 21 ms after a fault, which leaves little of 30. Moving sooner would mistake busy routers for dead ones.
- A joiner's first 2 MB of log take 12 to 36 ms to fetch, and a standby spends 4 to 5 ms on the manifest of its stretch. Neither was traced further.
- A router that runs on its own does not learn that a member is quiet, so its threads still wake late.

## Commands

    python3 journal/data/cheap-epochs/measure.py target/release/clockwork "kill --rate 3M" "pause --rate 3M" "pause --rate 2M" -- \
        --accounts 10M --gateways 2000 --warm-seconds 4 --seconds 2 --history-share 0.01 --set witness_bytes=1GiB
    target/release/clockwork bench --scenario wipe --shards 2 --accounts 20M --profile-bytes 750 --rate 1M --gateways 100 --warm-seconds 15 --seconds 6 --history-share 0.005
    python3 journal/data/cheap-epochs/add_trace.py /tmp/traced && (cd /tmp/traced && cargo build --release -p clockwork)
    mkdir /tmp/trace && CLOCKWORK_TRACE=/tmp/trace /tmp/traced/target/release/clockwork bench --shards 1 --accounts 4M --gateways 1000 --rate 1.5M \
        --warm-seconds 3 --seconds 2 --dir /dev/shm --history-share 0.02 --set log_bytes=1GiB --set witness_bytes=512MiB --set feed_bytes=512MiB \
        --set account_memory=1GiB --set id_memory=2GiB --set router_threads=4 --scenario pause
    python3 journal/data/cheap-epochs/show_trace.py /tmp/trace 2 20 60 1 r0s0
