# Which of the known limits of a stolen key break a promise?

**Answer.** One did and [is fixed](../bugs/split-forgets-who-filled-the-memory-for-ids.md), as is [one that would have at a larger size](../bugs/crowded-ids-slow-a-shard.md). One [stays open](../bugs/routers-key-gets-holders-refused.md). The others were not shown to break any.
**Date:** 2027-01-09. **Status:** stands.

| Limit | Finding |
| --- | --- |
| A router's key can blame an honest holder. | It is open. Replicas get the same bytes from an honest router, but [a later check](../bugs/routers-key-gets-holders-refused.md#the-proof-was-checked-on-2027-01-10) found that this does not rule out a fix. |
| A gateway can debit any account, and take three quarters of a router's connections. | Its role allows the first, and the second locks nobody out. |
| A gateway can fill the memory for holds for 49 days. | The promise is `ledger_full` with a reserve for holders with few, and its script holds. A quota for each holder would be a new feature. |
| IDs that are crowded into one millisecond slow a shard. | With the default `id_memory` and 30 million such IDs, each further one took the ledger about 1.6 µs, against 0.2 µs for spread ones. That was one run of the ledger alone, on a busy machine. A full queue of them would take about 0.6 s, within a client's deadline. **By extrapolation it passes that deadline from about 4 GiB on.** That was not staged, but [its cause is fixed](../bugs/crowded-ids-slow-a-shard.md). |
| The tables may take a quarter more than `id_memory`. | Not measured. |
| No card key can be retired, the hash key cannot change, the voters share a certificate, and backups are not encrypted. | Each needs a new feature. |
| A list's signature is not checked, and whoever can write the archive can falsify lookups. | The threat model says both. |
