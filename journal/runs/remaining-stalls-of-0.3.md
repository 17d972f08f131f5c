# What became of the smaller stalls of release 0.3?

2027-01-09. The runs used the tests' build on a shared and very busy machine, so they say nothing about the peak.

| Stall | What we did | Result |
| --- | --- | --- |
| [A lost site refused 759,586 requests](billion-accounts.md) | It was not staged at that size. The simulator's `sites` profile [ran fresh seeds](campaigns.md#at-15e03a38-and-after). | Unexplained. Four witnesses took 15 shards behind 20 routers, so [the witnesses' churn](../bugs/witnesses-churn-after-a-zone-is-lost.md) and [the routers' queues](../bugs/many-routers-queue-past-every-deadline.md) may have had a part. |
| [A split under load refused requests](../decisions/gentle-splits.md) | The first command below. | No refusal or eviction, and 42 ms at most. The one eviction after a split stays unexplained. [The repeated command](../bugs/killed-split-command-splits-again.md) was fixed earlier. |
| [A step up from a lull refused requests](../decisions/steady-peak.md) | The second command below. | No refusal or eviction. Syncs of 25 ms and [the overload of one core](../decisions/overload-evictions.md) were not run again. |
| A spare whose drain is blocked is not recruited | The scenario `draining-witness-is-the-only-spare`. | It passes. bd1e31d1 had fixed that before the release. |
| A hung ledger stalls for 1.1 s, and a crash after an overload is noticed 0.8 s late | The scenarios `hung-ledger-thread-stalls-its-shard` and `overloaded-replicas-take-turns`. | Both pass. Service returns by itself, and the delays are unchanged. |
| One of only two wall clocks is behind, or one is over 10 s behind after an outage | Reasoned. | Unchanged. The other clocks being ahead would look the same, and following them would expire holds for good. |
| Gateways do not reach the only replica of a cluster with one shard and no routers | Nothing. | [Unchanged.](../bugs/only-member-replica-hears-only-its-witness.md) To the nodes that looks like an idle cluster. |
| A migrated cluster keeps the first card key that it sees | Nothing. | [Unchanged.](../decisions/card-key.md) |
| The witness fills, and no spare has room for a replica | Reasoned. | Unchanged. The witness could go on only by dropping answers that one disk alone would then have. `recover give-up` leaves that choice to a person. |
| The archive is away for as long as the feed lasts | Reasoned. | Unchanged. Going on would drop changes that no archive has, and the refusal is promised. |

    sizes="--shards 1 --accounts 200k --gateways 100 --threads 2 --dir /dev/shm --history-share 0.05 --set id_memory=512MiB --set account_memory=128MiB
      --set log_bytes=512MiB --set witness_bytes=256MiB --set feed_bytes=128MiB --set reserve_disk=false"
    clockwork bench $sizes --scenario split --rate 100k --seconds 9
    clockwork bench $sizes --rates 2k,200k,2k,200k --seconds 3 --warm-seconds 0
