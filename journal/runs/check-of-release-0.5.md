# Three independent tests of release 0.5

They found 18 bugs that were on no list, on 2027-01-10. Each test had the program of 7e280f46, the promises and the known bugs, and about 45 minutes. The host was crowded, with a load average of 60 to 400 on 32 cores.

| Subject | Finds | What held |
| --- | --- | --- |
| The core, with a record of clients' requests | 3 stalls | 13 recorded runs with 339,600 attempts, 7,167 transfers, 447 kills, 422 pauses and 47 erased disks. No answer, balance or record of the feed was lost or wrong. |
| The operator's tools | 8, among them a dismissed row that was posted and a forgotten split | Six random runs with cards, clearing, transfers, 9 restores, 9 accepted losses, 5 splits and 4 expiries. |
| Clients and connectors | 7, among them a blocked card that paid | 26,044 ISO 8583 events through 101 faults, 25 changes of the card key and three splits. A client written from `wire.md` got 207,000 answers. |

The recorded runs used an earlier test's recorder and checker with new faults, slots of 2 to 10 ms, and folders in memory. They had no power cut, clock fault, upgrade, restore or accepted loss. The Java client was only read.

## Leads that nobody has staged

- With 9 shards and 10 spares, five spares serve the first eight shards and five the ninth (`types/src/grid.rs`). After a replica set died, three shards said that no spare had room while four stood idle.
- While a replica set is dead, every gateway's back-off is at its longest. By reading, the loss of its active node then costs up to a second even with few spares.
- A reader that had changes of an accepted loss, and next meets a restored cluster, is told only of the restore.
- `turn_to_oldest_checkpoint` asks only the first processes in its order, so with a replica on a later spare a backup may take a checkpoint that was never compared.
- The flood of `limits/flood_after_one_crash_stops_the_shard.py` once counted 58 of 35 million answers under the outcome 0, which does not exist. Its parser assumes that no answer has a payload, which would explain that. It was not confirmed.
- `upgrading/stopped_cluster_of_an_earlier_release_goes_on_whole.py` twice found no record at the migrated voters within 30 s, at a load average of over 300. It was not traced.
