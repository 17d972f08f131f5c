# Contradictions in the documents, and stated limits that mean a wrong result

Severity: documents. Status: fixed in part. Date: 2027-01-09.

**Who found it.** An independent reading of the requirements and the documents of release 0.3. The numbers are those of sections (a) and (b) of [its list of promises](../promises-of-0.3.md).

## Where the documents promise less than the requirements

| No. | What became of it |
| --- | --- |
| A-1 | No fix is possible. A posting records money that the network has already moved, so refusing it would make the books wrong and stop no payment. No approval takes a balance below its limit, and nothing is approved while there are arrears. |
| A-2 | No fix is possible while shards are independent. Without a bound on skew, a request can be placed after every earlier answer of another shard only if one of the two shards hears from the other first. One stopped shard would then stop all, as in 0.1. No answer depends on that order. |
| A-3 | No fix is possible. Two replicas cannot tell a dead peer from a cut link, so going on takes a third party, and an answer on f+1 disks takes a spare's disk while a replica is away. The restart of a voter beside a dead machine has [its own entry](voter-restarts-beside-a-dead-machine.md). |
| A-4 | Each exception takes more than f faults, or a process that is put back with its memory. If every witness of an answer is put back to before it, the cluster is in a state that a sound history also reaches, so no rule can tell them apart. |
| A-5 | [A short leap of all wall clocks](short-leap-of-every-wall-clock.md) now moves nothing. If the monotonic clocks drift along, nothing in the cluster knows the true time, and no fix is possible. |
| A-6 | Fixed: a witness now stands in [until the new replica has the older feed](restart-during-the-fetch-frees-the-witness.md). |
| A-7 | The latencies and the time of a rejoin are matters of speed, and are still missed. |

## Where the documents contradicted each other

| No. | What became of it |
| --- | --- |
| A-8 | Two builds call themselves 0.1. `migrating.md` now says which one migrates, and that the earlier one takes a restore. |
| A-9 | The stronger sentence stays. The ways to post twice through `resolve --earlier` and through expiry [were bugs](resolutions-bind-nobody.md). [What only the network can tell](what-only-the-network-can-tell.md) is among the known issues. The two minutes still run from the time in the ID, since that time is all that is left of a forgotten ID. |
| A-10 | The stronger sentence stays, and [the wait](destroyed-replica-and-a-restart.md) is listed as an open bug. |
| A-11 | The README was wrong. A cold start waits for the members of the last epoch, by Rule 10. |
| A-12 | `changing.md` was wrong. A backup follows the cluster file. |
| A-13 | `deploy.md` now names splits and `raise-memory`, and the changelog has release 0.3. |
| A-14 | `gateways.md` now says that a capture is a payment of its own. Giving captures back with their hold would refund goods that have been shipped. |
| A-15 | Both were true, of different calls. `http.md` now says that only a card's link is refused as `unknown_account`. |
| A-16 | An advice without room for its hold has been applied, as it counts. `iso8583.md` now says so, and `gateways.md` says that a refused event may be posted by the person who resolves it. |
| A-17 to A-22 | The rows of `docs/concepts/promises.md` have their first wording again. Its last table names the decided change of design behind each difference, and it has rows for sites, migration, upgrades and splits. |

## Stated limits

| No. | What became of it |
| --- | --- |
| B-1 | [No fix is possible](what-only-the-network-can-tell.md). |
| B-2 | These were bugs. A row without a step that may be a copy or a second payment is now an exception, and [the ledger checks `resolve --earlier`](resolutions-bind-nobody.md). |
| B-3 | Fixed: [`archive expire` passes no open exception](archive-expire-drops-open-exceptions.md), and [the alert lasts](open-exception-raises-no-alert.md). |
| B-4 | A second copy of the archive, and signed files, would be new features. Disks are finite, so an archive that stays away must in the end either stop payments or lose records, and it stops payments. |
| B-5 | No fix is possible: a request that is still on its way cannot be told from one that was abandoned, unless its sender reverses it. A retry says `ok` because it is promised its first answer. |
| B-6 | [A reader is now told of its gap](reader-misses-payments-after-a-restore.md). Restoring one shard alone would be a new feature, and the loss takes more than f failures. |
| B-7 | Fixed for [an empty folder](empty-folder-lets-a-cold-start-go-on.md). For disks that are all put back, see A-4. |
| B-8 | Keys that are bound to some accounts would be a new feature. [The router's key](routers-key-gets-holders-refused.md) is an open bug. An edge goes without TLS only on loopback. |
| B-9 | Encryption at rest, the retiring of keys and a login for metrics would be new features. |
| B-10 | A call by account names no card, so there is no block to apply. Payment by card in Python, and checks of PIN, MAC and expiry, would be new features. |
| B-11 | Fixed: [the query fails](settlement-query-gives-wrong-sums.md) if a shard lags, and the feed's JSON gives large numbers as strings. |
| B-12 | Renewing certificates unasked would be a new feature, and spreading their ends would only stop the cluster piece by piece. `restart` [no longer waits for the whole cluster](restart-waits-for-a-whole-cluster.md). [The loss of a zone](witnesses-churn-after-a-zone-is-lost.md) is an open bug. |
