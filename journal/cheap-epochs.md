# Where does a change of epoch spend its time under load, and what can be removed?

**Answer.** Most of it is work that the fault itself causes: pings, repeats and frames that are applied twice, all on threads that are sized for the calm. Seven causes were removed. **The targets of 30 ms for a fault and 100 ms for a return have not been shown at
3 million a second.**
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
| The woken node forwarded some 10,000 requests that had been repeated elsewhere. At 800 ns each they put the survivor 11 entries behind. | Such a node forwards two batches to each shard in a slot. | 3 entries behind at most. |
| Frames that were in the log but not applied at the seal were framed again, and applied a second time as retries. | Rule 7: the only replica of the old or the new epoch answers them from their own entries. So it also admits a joiner without first working off its backlog. | Scenario `rule-7-answers-what-has-landed`. |
| On a real disk the swap took 6.8 ms, for two syncs of the voters, and the read before the seal could wait for another shard's. | Promises are fetched while the limit of silence runs out, and a plain read waits for no sync. | About 3 to 11 ms against 4 to 12, in overloaded runs. That is within their noise. |
| A joiner was ready once its disk had caught up, whatever it had left to apply. | It is ready with 256 KiB to apply at most. | Not counted. |

The model of the voters has both of their changes. Its four new bounds pass, with 12,510 to 79,914 states.

## Whole runs

The slowest request in milliseconds, one run each, at half the peak. Every check was clean. [half-peak.txt](data/cheap-epochs/half-peak.txt) has all runs.

| Program | p50 | Kill | Pause | Back in | Drain |
| --- | --- | --- | --- | --- | --- |
| 0.2, in the one quiet minute | 4 to 5 | 36 | 30 | 67 | 24 |
| 0.2, beside builds | 10 to 21 | 142 | 207 | 87 | 138 |
| The first four changes, beside builds | 5 to 6 | 64 | 44 | 142 | 26 |
| All, beside builds | 10 to 11 | 77 | 80 | 116 | 52 |

These follow the machine's noise, and show no gain.

## Wrong guesses, and what is left

- Retries were thought to be the largest part. At half the peak the pings and the woken node's repeats were larger.
- With two replicas or more in both epochs, frames are still framed again, because the other replica's results (Rule 4) are dropped at the seal.
- Gateways move 14 to 21 ms after a fault, which leaves little of 30. Moving sooner would mistake busy routers for dead ones.
- A joiner's first 2 MB of log take 12 to 36 ms to fetch, and a standby spends 4 to 5 ms on the manifest of its stretch. Neither was traced further.
- A router that runs on its own does not learn that a member is quiet, so its threads still wake late.

## Commands

    python3 journal/data/cheap-epochs/add_trace.py /tmp/traced && (cd /tmp/traced && cargo build --release -p clockwork)
    mkdir /tmp/trace && CLOCKWORK_TRACE=/tmp/trace /tmp/traced/target/release/clockwork bench --shards 1 --accounts 4M --gateways 1000 --rate 1.5M \
        --warm-seconds 3 --seconds 2 --dir /dev/shm --history-share 0.02 --set log_bytes=1GiB --set witness_bytes=512MiB --set feed_bytes=512MiB \
        --set account_memory=1GiB --set id_memory=2GiB --set router_threads=4 --scenario pause
    python3 journal/data/cheap-epochs/show_trace.py /tmp/trace 2 20 60 1 r0s0
