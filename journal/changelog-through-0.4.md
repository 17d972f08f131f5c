# The changelog through release 0.4

It is kept as it was written. [The upgrading page](../docs/operating/upgrading.md) has the steps that still hold.

## 0.4.0 (2027-01-10)

This release, 0.4, only fixes bugs. **Upgrade from 0.2 or 0.3 [while the cluster serves](../docs/operating/upgrading.md).** From 0.2, take the steps under 0.3 too.
The fixes that change a rule of the ledger or a format take effect once the upgrade is finalized.

### Upgrading

1. Finish a migration with the release that began it.
2. Restart every process, and finalize.
3. Load `deploy/alerts.yml` again.
4. If the cluster file has no `log_bytes`, add the size that the logs have before you raise `disk_budget`. A node that would get another size names the right one.
5. If the cluster has cards from release 0.1, link one of them again with `clockwork card link`. The answer is `card_exists`, and the ledger then refuses any other key.

### Payments and clearing

These take effect at once:

- An ID of zeros is no ID: its row is malformed, and its event is `invalid`. So is a request that is too long once its author is added, which used to stop the node.
- A router admits only what the version in use allows. Coming from 0.2, a request that names its card or its merchant's name is `invalid` until you finalize.
- An 0120 for 0 that has an ID takes its step back, unless field 25 or 39 makes it a verification's. A full reversal may leave field 49 unfilled. A partial approval that comes to 0 in the merchant's currency gets `51`.
- Recording an exception takes the role that its event takes, since a gateway's key could have any account credited. An edge with a gateway's role answers `58`, not `30`, to a refund's advice that it cannot read.
- An unreadable advice's exception has its amount's own currency, and says whether it is a refund. Messages without fields 7 and 62 are told apart by fields 12, 13, 37, 38 and 90. One of either kind that is repeated across the upgrade is listed twice.
- `resolve` exits with 1 while the archive is behind. `resolve --earlier` leaves more rows to you. `archive expire` refuses to pass an open exception, and may need the cluster and an issuer's certificate.
- `exceptions` lists an event once if an edge and `clear` have both sent it on an unknown card, or only one copy names the currency. `resolve --dismiss` exits with 1 for the other copy's key, and for any exception whose event is also listed on an unknown card.
- `exceptions --json` has each one's `author`, and the archive's `gapless_since`. `--unconfirmed` counts plain requests. A reversal without an ID that is repeated across the upgrade is listed twice, so dismiss one.
- `clear` no longer drops a file's second equal refund or shipment as `done_before`, nor posts a `partial` row again once its file has the final row.
- `exceptions --json` writes a number of 2^53 or more as a string, as the feed does, so read each with `int()` or `BigInt()`. `--unconfirmed` no longer lists a reversal whose sale has expired as a refund.
- After a restore, a posting that the archive cannot confirm closes no later exception. `archive --after-restore` gives the shards the backup's earlier resolutions, for which it needs an issuer's certificate.
- `resolve --step` takes `P00`, which the list shows for a `partial` row without a step, with that row's own ID.
- Until you finalize, `resolve` refuses any choice that a repeat of the event could undo, and `archive expire` passes no resolution.

These wait for finalizing:

- [The account's shard keeps each resolution](../docs/operating/clearing.md#exceptions), in 256 bytes of `account_memory`. The event then gets the new outcome `resolved` from every sender, which is `94` in ISO 8583. A choice that fails is not kept, and exits with 1. Use this release's `resolve`.
- **[A row without a step](../docs/operating/clearing.md#the-file) is an exception unless its reference or its file shows it to be another payment.** Rows with different references are posted, and a corrected row is not posted again.
- The same `partial` or `refund` row without a reference, in a file with other rows, is now `id_conflict`. We had promised `done_before`, which could drop a payment with exit code 0. Give such rows a `step` or a `reference`.
  Resolve the open exceptions of all rows without a step before you run their files again, or they may be listed twice.
- `resolve` exits with 1, and lists the row as `id_conflict`, if another version of it may have been posted or resolved and the list did not say so. Choose again if it is another payment.
- Linking a card tells its account what was dismissed while the card was unknown, which takes `link_card` one more round trip. Every shard keeps such a dismissal too, so the same event by another card, or by any account, is the exception `id_conflict`. Clear a row with a corrected card before you dismiss the wrong one.
- `resolve --dismiss` [exits with 1](../docs/operating/clearing.md#exceptions) if it would drop the same event on an unknown card too, or overlook a posting after a change of the card key. So does `clear` while a resolved row is still listed under another key.
- Two runs of `clear` side by side report each row as posted only once.
- **A verification is declined if a cap is used up or nothing is available,** as the manual always said.
- `reverse` ends a hold that events have placed, and has a `cap_day` of 1 in the feed. After it, a refund's advice is `id_conflict`. `post_refund` no longer ends a purchase's hold.
- A reversed capture is not held again, and no longer counts as `captured`. A partial reversal counts even if it overtakes its account's opening. The daily cap gives back no more than it has counted.
- A posting is `invalid` if the time in its hold's ID is over 60 s ahead. Name no hold instead of a made-up one.
- The ledger and the archive give a retry the same answer, in any currency. A young event or capture is no longer `too_old` without need, and expired holds cause no `ledger_full`.

### The feed and the archive

- **Have JSON readers take strings for large numbers before you upgrade their program.** `feed` and `lookup --json` write a number of 2^53 or more as a string. That includes `terms`, and the `account` of a card's or a resolution's record.
- **Take the new [settlement query](../docs/operating/archive.md#queries).** The old one added different currencies, missed a lagging shard, could take a reversal's merchant, joined postings whose hold is all zeros, and lost merchants after `archive expire`, so check the sums that it gave.
  The new one needs DuckDB 1.4, and `_coverage.json`, which archivers of this release write. Have your own queries read that file too. The new query fails while a published file is missing, so remove old ones with `archive expire`.
  It also fails if a file is damaged, which it tells by `_digests/`. Copy that folder with the files. The first archiver of this release reads every published file once, so its first `--until-now` takes longer.
- **`restore` needs the old cluster's archive,** by `--archive` or in the new cluster file, or else `--without-archive`. So does `recover accept-loss` if the file names only an `archiver`. A backup of an earlier release does not say that there was an archive. `restore --dir` writes `--archive` into the new file.
- After a restore, start readers from their bookmarks and not `--from oldest`. A reader that lacks changes is then told which, in Rust by `FeedError::BeforeRestore`.
- A path that looks like a mistyped bucket, such as `s3:/bank`, is refused. Look for a local folder named `s3:`, which would hold an unencrypted backup or archive.
- An archiver that finds its place empty ends with an error if the nodes have had an archive, or were restored from a backup. Mount its disk, or begin a new archive with `--accept-gap`.
- Archivers check each file before they publish it, and write a damaged or missing one again from the feed. A faulty listing no longer makes them delete files, and a power cut no longer takes a day's folder.
- `status` and the alert `ClockworkArchiveDamaged` show a file that archivers cannot write again. A damaged published file no longer stops archiving after a loss or a restore.
- An archiver that cannot reach the nodes loses its shards. So does one whose listing or upload hangs. In a bucket, archivers survive a scrape of `/metrics`, take turns, and pass over folder markers.
- Archives, backups and the feed get through a slow link. `AWS_TIMEOUT` has no effect any more.
- A lookup says `reversed` only if none of the payment's money stands. `archive expire` works although a published file was taken away.
- A witness stands in until the new replica has all the feed that is not archived. Without `archiver`, allow for that time in `witness_bytes`: about two minutes for 50 GiB.
- **A replica that must take requests before it has that feed has the new state `fetching`,** in `status` and the metrics, and fails `/readyz`. It fetches at the whole of `copy_bytes_per_s`. Allow for that time wherever you wait for `serving`.
- A store that hides a file from its listings no longer hides a notice, or lost changes. An archiver that is busy when another joins keeps its shards. One whose write hangs loses them.
- `wait --seconds` also bounds the nodes' reading of their feed. Give it that long, or leave the option out.
- `inspect --accounts` exits with 1, after its list, if the replay differs from what was answered.

### Security, the edge and Python

- **If you have revoked any certificate,** copy `authorities.pem` to every host after finalizing. If `authority/` is kept elsewhere, first repeat one `certificate revoke` there. No process then starts with an emptied `revoked.pem`.
- **Install the new units for routers and edges,** which give each a folder for [the revocations that it has seen](../SECURITY.md#certificates).
- A process never forgets a revocation, even if it is killed, and a damaged certificate file no longer hides a new list. While a process's list is unreadable or has lost revocations, `status` fails and `restart` refuses it. To readmit a holder, issue a new certificate.
- Commands keep a rewritten file's owner, mode, access list and symbolic link, or refuse. If you ran `certificate revoke` as root, check that the processes can read `revoked.pem`.
- Errors about a CSV header show no digits. Earlier output of `card import`, `import` and `clear` may have card numbers.
- In a test cluster, an edge without a card key refuses cards if the ledger has one, or cannot be asked. After `restore --dir`, put the old `card.key` where the command says.
- A power cut, two changes at once or an accepted loss no longer parts the card key's file from the ledger. `card import` fails if the key changes meanwhile. A card that two keys link to different accounts counts as blocked: replace it.
- **After `migrate`, or the restore of a 0.1 backup, [prove the card key](../docs/operating/migrating.md#proving-the-card-key).** Until it has found a card, no key links a new one or calls one unknown. Rust has the new `KeyFit::Unproven`.
- An edge reads its key's file once a second, and is not ready with a wrong one.
- A flood of requests about long purchases is [refused as `overloaded`](../SECURITY.md#links), and no longer stalls its shard. Nor do IDs that all have one time.
- A call that finds no [space in an edge's memory](../docs/gateways/http.md#limits) within a second is refused as `overloaded`. A batch with a malformed event is refused whole. So is an amount with a fraction, however small.
- One holder's flood at an edge no longer gets the others' requests refused as `overloaded`. For that, an edge with `--tls` connects to the routers as two gateways.
- A shard that is down no longer has an edge refuse the others' requests, and a stopping edge answers a call that it has begun to read.
- A gateway can no longer look up rows, or the refunds that only an issuer may send.
- A lost host name, a slow name server or two untrusted nodes no longer keep clients out. So a client starts although one host is misspelt, and may take ten seconds to report a wrong certificate.
- In Python, `link_card` and `read_card` refuse a wrong or outdated key as `wrong_card_key`, and a link takes at least four round trips. A card's number is refused as its ID. `authorize_many` is sent whole or not at all.

### Failures and recovery

- A replica with one hung file, or one that alone throttles its shard for a slow checkpoint, makes way for the witness. When the link between two sites is cut, all shards go on in the same site, and a replica that has lost the voters yields to one that has them.
- The feed has only results that all members have checked. Once the upgrade is finalized, a replica whose [replay differs](../docs/operating/runbook.md#a-replay-differs) from the answers stops. On a spare it shows as `replay_differs`, with the new alert `ClockworkReplayDiffers`.
- **Once the upgrade is finalized, an answer takes a second commit,** which records its result. That adds about 2 ms at the peak, more on a busy host, and up to a round trip between sites.
  Sparse traffic fills logs up to twice as fast, which the default `witness_bytes` allows for.
- `recover accept-loss` waits for any replica whose log a running witness continues, even one that has lost its place.
- A copy whose source has no room for a backlog now ends under load. Each new beginning is four times as fast, even beyond `copy_bytes_per_s`.
- A recruit whose own place needs it no longer takes a vacant one. Once finalized, a witness that has missed a part of the log stands in again.
- A split waits until a router reaches the new replicas and their disks are prompt. It counts the disk that other splits, and spares on the same host, will take.
- Long bursts of loss no longer stop a shard that keeps its slow replicas, and a sick site's routers withdraw after a split too.
- **After a total outage, a shard waits for every member's own folder.** If one has come back empty, mount its disk, or run `recover accept-loss`. That command now also takes a replaced replica's folder, once every member runs blank.
  If every member answers it, the shard does without none of them, even if one then falls silent.
- **A leap of all wall clocks by over 10 s is followed only after 5 minutes,** or after `recover accept-time`, if the nodes' or the voters' monotonic clocks deny it. Smaller steps add up. Requests are refused meanwhile. Setting old clocks right is no such leap if the voters' were right, even for a replica that has restarted.
- After the wall clocks are set back by up to 2.5 s, as at a leap second, several shards lose their lead by 1 ms a second, and holds expire that much early meanwhile. They used to hurry, and positions on different shards did not follow real time meanwhile.
- A voter is dropped only once every other has missed it. Voters follow the cluster file, and their timeouts follow their disks.
- An added voter joins once most other voters have the new cluster file, and a removed or replaced one then stays out. Until then `wait` does not end, and `status` says why.
- A voter that restarts within a minute, without a reboot, keeps its full vote, so the quorum outlasts that beside a dead voter. It keeps two small files in `/dev/shm`, and reserves their space.
- `recover rebuild-configuration` copes with an unfinished or cancelled split. `recover accept-loss` refuses while the nodes know an older epoch than the voters.
- `voter remove` refuses to take a sound voter if the next failure would then end the quorum. Remove the dead one first. `drain` counts machines and sites, not processes.
- `voter remove` works right after `replica remove`. `drain` fails if it reaches neither the process nor a replica. `recover give-up` names `accept-loss` where only that helps.
- Once you finalize, `status` and `wait` tell of a node that does not reach a voter, and no drain or change of voters leaves such a node without a quorum.
- An unreadable sector or a damaged `version` file is repaired, and no longer keeps a node down. An idle standby or voter finds out that its disk has died.
- A gateway that follows the cluster file uses the nodes until the first router runs.
- A replica gets the older feed, a checkpoint and the log through a slow link. It still turns to a faster source if there is one, as does a backup.
- An overloaded shard behind many routers answers in time and refuses the rest. The witnesses of a large cluster settle after a zone is lost.
- A replica with a slow ledger is no longer evicted as silent. A shard that was split off while the clocks were set back serves once they are right.

### Commands and alerts

- A spare counts as a standby only while its long datagrams and calls get through, and `wait` and `drain` demand that of its path to every replica. After finalizing, `wait` and `drain` also notice a router whose long datagrams are lost. A site whose link loses them no longer stops the others.
- A command whose output is lost exits with 1. A request that may have been applied exits with 5, and gives its ID on standard error.
- `migrate` refuses replicas whose checkpoints of one slot differ. A hand-over waits until the node that leaves has compared the checkpoint that it is writing. A backup begins with the replicas' oldest checkpoint.
- `shard split` needs every router. `--cancel` takes a change of epoch, and succeeds only once the split can no longer happen.
- `drain` refuses a process that does not answer it while a replica still hears that process. `replica add` refuses to take a child's last witness.
- `wait`, `status` and `/readyz` judge a voter as the other voters see it. `restart` checks a voter's files first.
- The alerts for too few voters, no archiver and no edge no longer end after a day. Full memory for holds raises an alert.
- The alerts count no voter that is cut off. They notice corruption on a witness or at a start, a spare's hung disk, and a full disk that keeps a process restarting. An archiver answers its scrape while its bucket hangs.

## 0.3.0 (2027-01-08)

Shards can be split while they serve. **Upgrade from 0.2 [while the cluster serves](../docs/operating/upgrading.md).** From c86cc828, follow the steps under 0.2 with this release.

### Upgrading

1. Install the program over the old file. Release 0.2 does not follow a changed symbolic link when it restarts.
2. Restart every process, and finalize. From 32 shards on, that takes a second for every 16 shards.
3. Before the first split, upgrade whatever reads the archive, the Python package too. An archive or a backup that has a child is refused by 0.2.
4. Have scripts take the shards from `status --json`. `shards` in the cluster file stays the number that the cluster began with.

Folders, bookmarks, archives and backups of 0.2 go on working.

### What changes

- New: [`shard split`](../docs/operating/changing.md#splitting-shards) and `spares add`. `status` names the fullest and the busiest shard.
- New: `authorize_many` in [Python](../docs/gateways/python.md#many-at-once), `bench-scale`, and the alarms `stretch_stranded` and `no_room_for_checkpoint`.
- A busy replica applies large entries on a second thread. A change of epoch causes less extra work.
- Routers no longer flood a slow replica with repeats, and two overloaded replicas no longer evict each other in turn. Either could stop a cluster of small machines.
- `shards_per_slot` follows each machine's cores, unless it is set to another value than 16.
- The feed keeps up when syncs are slow. Before, syncs of over 8 ms at the peak led to refusals and evictions.
- A bulk load no longer has a healthy replica evicted as slow. `bench` and `dev` leave disk for the witnesses' logs.
- A router that was paused in the middle of a read no longer ignores its gateways for as long again.
- A gateway returns to its home router 50 to 250 ms after that serves again, and no longer at once.

## 0.2.0 (2027-01-08)

The arbiter is now replicated, each card purchase has one ID and one record, and the archive goes on shard by shard. A cluster can span three sites.
**Upgrading from c86cc828 takes one stop.** Later releases can be [taken up while it serves](../docs/operating/upgrading.md).

### Before you upgrade

1. Have the network give every purchase [a life-cycle ID](../docs/gateways/iso8583.md). ISO 8583 messages need it in field 62, with a currency, or they get `30`. [Clearing files](../docs/operating/clearing.md) need the columns `life_cycle`, `step`,
   `reference` and `currency`. Without an ID, purchases could be posted twice. Rows that name a plain hold in `hold` work as before.
2. If card numbers are your accounts' numbers, plan to [link the cards](../docs/gateways/cards.md) to other accounts. An edge now refuses ISO 8583 without a card key and an archive.
3. If you have your own authority, check that no certificate in `authorities.pem` has expired or been revoked. Such an authority is no longer trusted.
4. Have readers of the feed store a record's `bookmark` or its `position`, which is now always the bookmark. `--after` and `--from` refuse `SLOT.PLACE`, and `FeedReader::start_after` is gone.
5. Clear every waiting file, and take a backup.

### Upgrading

1. Stop every process, and run [`clockwork migrate`](../docs/operating/migrating.md). Add `--currency` if accounts have none: an amount in a currency is now refused on such an account, as `no_currency`.
2. Name the edges' card key as `card_key` in the cluster file, and the archive as `archive`. Edges and `clear` read both from there.
3. Run each voter as `clockwork arbiter --name arbiterN`, or with the unit `clockwork-arbiter@arbiterN`. All use the existing `arbiter.pem`. Stop the old arbiter or etcd for good.
4. Load `deploy/alerts.yml` again, and scrape the voters, edges and archivers.
5. Later messages and rows of earlier purchases become exceptions. Run `clockwork resolve --earlier`, and then see `clockwork exceptions`. For this release such rows may keep `sent_at`, `trace`, `acquirer` and `terminal`.
6. Replace any copy of [the settlement query](../docs/operating/archive.md#queries). The old one gave wrong sums for reversals and captures.
7. Look through the cluster file for these keys:
   - `give_up_silent_replicas` is gone. Remove it before you migrate, and use `recover give-up`.
   - `crash_after` alone keeps its fixed count. Add `suspect_after = 16` for the quicker failover.
   - `copy_bytes_per_s` fixes a copy's rate. Remove it, and a copy goes as fast as payments allow.
   - `router_threads` is now a maximum, so double it.

Backups and archives of earlier releases open as they are. Once a new archiver has run, earlier programs refuse its archive.

### What else changes

**The arbiter**
- A shard with a replica away stops 5 s after the voters have lost their quorum. One with all its replicas serves on. `status` exits with 1 without a quorum.
- etcd is no longer an arbiter, so `init --etcd`, `dev --etcd`, `arbiter --member` and `certificate etcd` are gone. `init --arbiter` takes at least 2f+1 hosts.
- Nodes no longer catch a wiped arbiter up. Up to f wiped voters recover from the others. Beyond that, run `recover rebuild-configuration`.
- `recover accept-loss` needs `--shard`, and no longer goes on from a replica that was replaced before the shard was last whole.
- New: `voter add`, `voter replace`, `voter remove` and `restart voters`. `wait` and `restart` cover the voters.

**Failover, sites and upgrades**
- With a spare, a silent replica is given up after 8 to 50 missed frames, by the measured jitter. A short pause may therefore evict it. Gateways move to their standby after as little as a fifth of their `patience`.
- New: [sites](../docs/operating/sites.md), with `init --site`, `CLOCKWORK_SITE` and `dev --sites-apart`. `zone` works as before.
- Timeouts follow the measured round trips. If the doctor once advised a large `skew_bound_micros` because of a distant spare, run it again.
- New: `upgrade --check`, `--finalize` and `--cancel`. Let edges and archivers reach the nodes' transfer port, where they learn the version in use. Without it they start 0.5 s later, and an edge never learns that it is too old.

**Memory and speed**
- A remembered request takes about 32 bytes in place of 44, so an existing `id_memory` remembers more.
- Where `log_bytes` is at least `id_memory`, a busy node's checkpoints no longer repeat its requests. `init` chooses such a log where the disk has the space. Checkpoints may be twice as far apart.
- `import` goes as fast as the cluster has room for. Give `--rate 200000` for the old pace.
- The digests of accounts that `inspect` lists have changed. Compare only listings of one release.

**Purchases**
- Fields 7, 37, 38 and 90 match nothing. An increment and a hold's partial reversal take a new step. Fields that do not bear on money, such as 48 and 61, are passed over.
- `clear` keeps no state: after any interruption or correction, run the whole file again. It needs the archive, and writes its report anew each time. A row with another amount than its 0220 posts the difference.
  `--name` and `--note` have no effect. Give `partial` rows of a plain hold a `step`: without one, a row is an exception if another file has posted one of its hold and amount.
- What cannot be applied becomes an exception. New: `exceptions`, `resolve`, `event`, and `POST /v1/accounts/A/purchases/ID/events`. The feed has the new kinds `event`, `exception` and `resolve`.
- Change the card key only with `card change-key`, which keeps links and blocks. Python programs then use `client.find_card` in place of `CardKey.card_id`.
- The gateway protocol loses kinds 46 to 55 and outcomes 72, 73, 78 and 79, which only the edge and `clear` used. A retry in another currency is an `id_conflict`. A plain `post` can be `too_old` where it was `history_needed`. A posting or capture for an earlier hold that a row may have posted is refused as `before_upgrade`.

**The archive and the feed**
- Run two archivers or more. They divide the shards and take over from each other, and a dead shard stops no other. The published files are whole for each shard, but shards may have got to different times,
  so run `archive --until-now` before you settle a day.
- The archive takes twice the space, for its index. Its manifest is now in `_commits/`, so back that up. New files have four more columns, and a query that names those needs `union_by_name`.
- A bucket must honour `If-None-Match`, and a folder must allow hard links. New: `archive expire`. A missing file gives status 500, and no longer 503.
- `init` needs `--archive DIR` or `--no-archive`, and sizes the feed for an archive that is away for 30 minutes, which takes more disk. `dev` starts an archiver and makes a card key.
- `feed --from start` works on a restored cluster. In Rust, `ShardReader` replaces `FeedReader::resume` and its progress.

**Input**
- HTTP refuses a query or a body that it used to ignore, and the `card` commands refuse more than one number.
- `import`, `card import` and `clear` take semicolons, tabs, extra columns, a title and empty rows.
- Every list in `revoked.pem` counts. Before, a second list of one authority was ignored, so check that nobody whom you revoked that way has been paying.
- SIGHUP no longer ends a service. `raise-memory` honours `--identity`. `inspect --json` gives `identity.process` in place of `identity.node`.

## c86cc828

This is the second design: shards are independent, behind routers that store nothing. **It cannot run beside 0.1, or on its data folders.** To upgrade, stop the gateways,
take a backup with 0.1, and [restore it](../docs/operating/upgrading.md#old-backups) with this release. Retries keep their first answers and positions.

**The same holds for a cluster that runs an earlier build of this design,** up to d9d9461a, since the formats of the data folders, the arbiter's records and the messages have changed. Old folders are refused, and left as they are.
Stop the gateways, take a backup with the old build, let the archiver and the feed's readers get past it, and [restore it](../docs/operating/backup.md#restoring) with this one.
The archive goes on in the same place, if the restore is told of it.

**Independent shards**
- A slow or dead node delays only its own shard's requests, and the gateways that use its router. In 0.1 it delayed every request.
- Each shard has its own epochs, and fails over, restarts and raises alarms alone. Each may have f failures at once.
- `recover accept-loss` takes a list in `--shard`, and **without that option acts on every shard that waits**.
- **One promise is given up.** Positions on *different* shards follow real time only while clocks are [within the skew bound](../docs/concepts/guarantees.md#the-promise-that-needs-clocks).
  No answer depends on that order.
- An answer waits until `skew_bound_micros` after the end of its slot, so its default is now 500 instead of 2,000. A larger value adds latency.
- A slot's number is its Unix time divided by the slot's length, plus an offset in a restored cluster. It no longer counts from 0, so store it in 64 bits.
  A place is `shard << 32 | sequencer << 24 | index`.
- Two new alerts, `ClockworkShardNotServing` and `ClockworkRouterCutOff`, and new `router_` [metrics](../docs/operating/monitoring.md#metrics). Load `deploy/alerts.yml` again.

**Spares**
- A configuration lists the processes that may stand in. An added spare causes a change of epoch, and cannot stand in while a replica and another spare that have not heard of it are both silent.
- While a spare has a replica's place, the configuration lists the standbys. One that comes, or stays away, causes a change of epoch, and after a power cut the shard waits for those that were there.
- With three replicas and one spare, an arbiter that restarts together with a process while a replica is away waits for that replica. A configuration also lists the processes that may still have a replica's folder.
- A bulk load that fills a link no longer has a replica evicted as slow, and a joiner on a starved machine is no longer invited in vain.
- A retired witness goes on following the log. If it cannot, and its shard has stopped for that, it is recruited without waiting for `replace_after_millis`.
- A witness saves the entries from which a lost part of the feed could be made again, until `min_copies` replicas have those changes. That may take up to `witness_bytes` more of its disk, which `init` sets aside and a spare checks for. So with a feed and spares, `init` asks for larger disks. A replica that has lost its place makes such a part before it erases its folder.
- With a feed, an epoch that answers nothing no longer applies the entries that too few machines have. A checkpoint past them could leave a hole in the feed. Readers get their changes once the shard has its copies again.
- A former replica or witness that returns after more than 32 epochs keeps its last entries, from which a lost feed may have to be made again.
- A fault in one shard's folder on a spare stops only that shard's witness or recruit. A changed `witness_bytes` takes effect. A spare without `disk_budget` counts the checkpoints when it checks its room.
- A joiner's source keeps entries for it in files beside its log, so a copy may take many laps of that log.
- A witness that has no room to save entries for the feed keeps them, and is unhealthy with the new reason `unsaved`. The old states that a replica keeps for a gap in the feed count toward `disk_budget`.
- A joiner may delay its shard's requests, but no longer has them refused. Routers give a silent replica K+1 slots longer, and their heartbeats can test a path (frames' version 15).
- A false eviction no longer costs durability. `clockwork spare` runs a witness for each shard that lacks a replica, and replaces a replica that stays away for
  `replace_after_millis`. The old machine returns as a spare. See [docs/operating/spares.md](../docs/operating/spares.md).
- **`min_copies` below `replicas` is refused, unless `allow_faults = true`.** A cluster with no spare must set it to `replicas`, which is the default with spares. `dev`, `demo`, `restore --dir` and `bench` start spares unless told `--spares 0`.
- `init` refuses a layout that f failures can stop, unless that is named with `--accept-weaker`. It sizes witnesses to outlast a replacement, which takes about four times the disk at the peak.
- `move` has a spare copy the shard before it drains a replica, and so does `drain --hand-over`. `recover give-up` gives up a named disk.
- `init` takes `--spares`, `--witness-only` and `--zone`, sizes the witnesses' logs, and says what a placement survives. There is a `spare` role for certificates, and a systemd unit.
- `status`, the status page and the metrics show each shard's synced copies and the spares that are left. New alerts: `ClockworkReplicaLost`, `ClockworkNoSpareLeft`, `ClockworkWitnessFilling`.
- A gateway or a reader of the feed that is given a list of addresses needs the spares' too, after the nodes'.

**Copies and the arbiter**
- **A new cluster serves only once its first f spares run,** since an arbiter that has gone back to its start looks the same. `recover rebuild-configuration --risk-lost-answers-without` begins without one.
- **Time no longer ends a copy.** A replica that stays away is replaced, and its disk counts until then. If its witness fills first, the shard refuses requests. Only a test cluster may set `give_up_silent_replicas`.
- Copies are counted by machine, and a shard with two replicas on one machine mends itself. `min_copies` follows `replica add` and `replica remove`.
- An arbiter that restarts, and an etcd that elects a leader, grant no swap until the shard's processes have caught them up, which they do by themselves. `status` shows `catching up`. `recover rebuild-configuration` is needed only when too few are left, and succeeds if there is nothing to do.
- One holder can no longer use up `id_memory`, and gets about nine tenths of it. Replicas tell routers how much is free (frames' version 16), and annotations have a mark for a retry only.
- Symbolic links within the folder of an archive or a backup are refused.
- A member of etcd with an old folder rejoins by itself. An arbiter with no configuration of a shard takes none from another shard's node.
- A cold start is refused if a standby has heard of a commit that the members' disks lack.
- A configuration records its holders' machines and the fingerprints of those before it, and a key of etcd names a term. The least `mtu` is 640 instead of 576, as heartbeats are longer.

**Time**
- A suspended replica that hears no other clock refuses requests as `unavailable`. With several shards, a member listens to the other clocks for 50 ms after a long pause.
- Wall clocks count by machine, and ledger time does not leap while any clock that is heard contradicts it ([Rule 5](../docs/internals/protocol.md#time)). Frames have version 15.
- A lone replica on the arbiter's machine no longer takes the arbiter's clock for a second one, so it waits for another machine.

**The feed and the log**
- The feed is part of a copy: a replaced replica erases its folder only once the members have its feed. New metric `feed_is_short`, and alert `ClockworkFeedIsShort`.
- `move` and `replica remove` refuse while a member has yet to fetch the older feed, even if the node that goes is down. `drain` refuses, and `restart` waits, while a node is its only source. All four take `--lose-older-feed`.
  A replaced replica that is stopped with its disk intact still counts as a holder of the feed.
  `restart` refuses a changed `data_dir`, and a cluster file with `archiver` must have `feed_bytes`. `status` and `wait` fail while a shard refuses payments for the archive.
- With `archiver = "NAME"` in the cluster file, nodes keep the feed until it is archived, and in the end refuse payments. New metric `feed_unarchived_ratio`, and alert `ClockworkFeedUnarchived`.
  `init --archive` and `dev --archive` set that, and `clockwork archive` then speaks with that certificate.
- With `archive = "DIR"` in the cluster file, `recover accept-loss` and `restore` leave a notice there, and lookups and queries fail until the archiver has taken the loss out.
- `--risk-lost-answers-without` leaves a record, so later feed positions need their bookmark, as after an accepted loss.
- An archive that ends before the backup's slot gets no gap from a restore if the backup shows that nothing changed in between. Otherwise `restore` says how to close the gap.
- The notice of a restore says which history the backup has, and `archive --after-restore` takes out just what that lacks. If the restore left none and a loss was announced, it now asks for `--backup PLACE`.
- Nodes and readers have new calls for exact ranges of the feed, and for the pieces of a block of over 16 MiB.
- An idle log ends with an empty batch, and a torn batch of a later lap is erased with stamped sectors instead of zeros.

**Speed**
- At the peak on one machine the nodes take about 5% fewer cores than in 0.1. See [docs/reference/performance.md](../docs/reference/performance.md).
- With `touch_id_memory`, a node serves only once it has taken that memory. `load` and `bench` no longer rest after opening accounts.
- A new log's first lap is written twice, which makes its syncs faster.

**Routers and larger clusters**
- After a router's silence has proved harmless, a gateway waits longer before it repeats requests, so that repeats do not keep routers overloaded.
- `clockwork router` runs a router on its own, with a `[routers.routerN]` table, a `router` certificate and a systemd unit. `init --routers` places
  routers, `init --gateways` advises how many, and `dev` and `bench` take `--routers N`.
- A link slows down when its path is full, and a router sets a fair quota 0.1 s into a surge, instead of after 0.5 s.
- `init` accepts fewer shards than it advises if `--set disk_budget` makes them fit.
- For separate machines `init` writes `skew_bound_micros = 1500`, keeps slots of 1 ms behind routers, and gives routers shorter send windows.
- A cluster can have 512 shards, 1,024 nodes and 512 routers. The arbiter keeps a configuration for each shard (`record-S`), and an interrupted
  `init --configuration` can be run again.
- A process has the same number of threads and descriptors in a cluster of any size. It agrees on keys only with the processes that it talks to, and looks a name up again when that process
  falls silent or restarts, no longer every 5 s. Nodes behind routers of their own do not report `router_unreachable_shards`.
- Beyond 32 processes, `status` gives totals and what is in trouble (`--all` lists everything), the status page puts trouble on top, and `dev` chooses a slot that the machine can keep up with.
  `doctor` measures a sample of a large cluster's links.
- Beyond 16 shards, a router serves them in turn, so that its datagrams do not grow with the cluster. That can add up to 7 slots to a request.
- `raise-memory` raises the memory budgets of a running cluster, up to four times. `ClockworkIdMemoryShort` now goes by the shard's own `id_memory_refusals_total`.
- `routers add` and `routers remove` change the routers of a running cluster. A backup says which shard it waits for, and takes `--wait-seconds`.
- Gateways dial the routers if there are any. In Rust, `Grid` has `routers` (`Grid::new` gives none); in Python, `Endpoints` has `routers=`.
  A request that one router keeps failing is also tried through the standby.
- With several shards and no routers, a gateway keeps one more connection, so that no set of drains takes all of its nodes. In Rust, `kept_connections` gives the number.

**Operating and monitoring**
- `status` lists `routers` and `shards`, each shard with its epoch and members, and fails if routers are configured and none serves. Its `epoch` is the sum of the shards'.
- `wait`, `drain`, `restart`, `move` and `fault` take routers too. In a list of nodes, `s1` is a whole shard and `routers` every router.
- `doctor` advises `skew_bound_micros`, which every answer now waits out.
- `skew_seconds` covers the clocks that all shards follow. `node_info` has a `shard`, and `entry_point` and the `router_...` metrics are new, as are the alerts
  `ClockworkShardNotServing` and `ClockworkRouterCutOff`. The status page shows routers, and each shard's epochs.

**The ledger**
- [Postings](../docs/gateways/gateways.md#postings-and-arrears) record money that has already moved. What does not fit within the limit becomes arrears, which block approvals and which credits repay first.
- Pending refunds, partial reversals, verifications, an account's currency, the closing of an account, and a map from cards to accounts. Outcomes 18 to 23 and 70 are new.
- A request may carry a reference, and the feed names who made an issuer's request. A plain authorization has the same size everywhere as before.
- A retry or a reversal whose ID has been forgotten can be [settled with an archive](../docs/gateways/gateways.md#late-requests).
- **A gateway's certificate now allows postings.** In Rust, a feed's `Change` is no longer `Copy`. Backups have format 8. Older ones still restore, and their logs replay by the rules of their time.
- The ledger has new rules. Data folders have format 13, the arbiter's records 9, the protocol between processes has version 13, and frames have version 18.
- A configuration records which epochs ended in an accepted loss, so the arbiter's records have format 6. After `recover accept-loss`, old members that still run stop within 5 s, and the shard may wait 6 s for that.
- The feed, the archive and each late request say which history they belong to, and a mismatch is refused. A late request has a longer header, and one with the old header is
  refused as `archive_behind`. Kind 62 is new. Records have the new fields `terms` and `cap_day`. The archive has format 3, and goes on from format 2.
- In those formats, parts of checkpoints and files of backups are named by SHA-256. A node's files have mode 600.
- Each record of the feed has a [`bookmark`](../docs/gateways/feed.md#going-on), which says which history it is of. In a binary record it takes the five bytes that were zero.
  **After an accepted loss, `SLOT.PLACE` alone is refused, and the JSON's `position` is the bookmark.** A position is no longer refused for lying in an old change of epoch that lost nothing.
- A new log gets blank sectors ahead of its batches, so that a zeroed sector counts as damage in its first lap too.
- The feed names the `author` of holds and pending refunds, and those who have few get a reserve when the memory for holds is full.
- The feed's `terms` of an `open` or a `write_profile` are made with a key, so that its readers cannot test guesses at a profile. Earlier archives keep the plain ones.
- Replicas add up who sends most through all routers, so a flood gets one share of the memory for IDs.
- **A node must reach most members of etcd,** and not only one. `status` fails for a member whose contents differ from the others'.
- A restored shard answers only once `min_copies` replicas have its accounts. No witness stands in until then.
- A shard's only member replica is replaced if it hears nothing but its witnesses, and the routers reach another replica.
- A router counts an ID only for as long as the shard needs it, so a new flood no longer displaces a holder that needs up to 40% of that memory, even if its clock is fast.
- A certificate may come with at most three others, and its start is no longer checked. Routers and edges count shares and memory by holder.
- `load --mix clearing` sends these requests, and `check` knows their rules.

**The feed and backups**
- [The archive](../docs/operating/archive.md): `clockwork archive` keeps the feed in Parquet files, in a folder or a bucket. **It replaces `feed --format parquet`,** and needs a new folder.
  `edge --archive`, `clockwork lookup` and Python's `Archive` find a request or an account's transactions in it. `dev --archive` and a systemd unit run it.
- An edge with `--archive` settles retries and reversals that the ledger refuses as `too_old`, or refuses them for now as `archive_behind`.
- `init` turns the feed on, and gives it part of each node's disk. `--set feed_bytes=0` turns it off.
- The feed orders a slot's requests by shard, and then by sequencer. A change comes out once every shard has a committed entry as late, so an idle shard
  commits empty entries while a reader waits for it, and delays the feed by up to about 0.1 s.
- `feed --until-now`, `feed --from now` and `backup` cover all that any shard had answered, however far apart the shards' clocks are.
- `restore --configuration` creates a configuration for each shard, and can be repeated if it is interrupted.
- `backup --verify` and `restore` trust no size in a backup, and stop with an error once they have taken 15/16 of the machine's memory.
- A backup that begins while no node serves waits for `--wait-seconds`, as it does in a later outage.
- An edge gives up a step of a lookup after about a minute, so that a forged archive cannot keep its threads.

**The edge and the tools**
- [ISO 8583](../docs/gateways/iso8583.md) has advices, verifications, incremental authorizations, partial reversals of debits, pending refunds, billing amounts and fees. **Four meanings change:**
  a 0100 holds instead of debiting (send a 0200 to debit); a 0100 refund is pending until its 0200 or 0220; a 0220 posts whatever the funds, and ends its hold;
  and field 95 gives a hold's new total, whatever field 4 says. Field 49 must now be digits.
- HTTP, Python and the command line have postings, forced holds, refunds, verifications, partial reversals, currencies, references and the closing of an account.
- `clockwork clear` [posts a clearing file](../docs/operating/clearing.md) exactly once, and writes a reconciliation report.
- `clear` knows a file by its parsed rows, notes declined rows and a sample of the others in the ledger, and leaves out purchases that a 0200 or 0220 has posted. It still recognises
  the files that earlier builds cleared. With `--skip-errors` it exits with 1 if the ledger declined a row. No field of a CSV file may have a line break. The bookmark of `import` has a new form.
- The ledger remembers the holds that `clear` has posted, and declines a later completion as `already_posted` (24) or `posted_otherwise` (25). `hold_ended` (79) is a new refusal. `clear` searches the feed
  and the archive for rows of earlier files.
- The fourth rules remember partial rows and refunds too, and refuse a posting that may belong to a forgotten row as `history_needed` (78), which an edge settles by its archive. Annotations can say how far
  history was searched, and a checkpoint has a new part and two more fields for an account. **Clearing files are now posted one after another,** and a short one is refused where no history has the earlier files.
  The bookmark of `import` names each shard's branch, and earlier ones are refused.
- `clear` lets one posting stand for only one row, and leaves a declined `close_hold` in the feed for each `posted_before` row. It matches by retrieval numbers and by far repeats, and reads the archive that
  the cluster file names where the feed lacks earlier files. The fifth rules refuse a row whose 0200 may have come and been forgotten since it was looked up, and the second refund of an open purchase
  from a run without history. A hold notes a later posting with its retrieval number, and its row is then looked up. A shard refuses a row that was compared before its present epoch, and a run stops if a shard has given up any of its answers.
- `clear` refuses a retrieval number that a spreadsheet has rounded, and a file without references that was both sorted and corrected.
- The sixth rules match a completion to a row that has its own name or names a lost increment, and a capture to `partial` rows. They credit several refunds of an open purchase from one file without history.
  `clear` ends the hold that a final row names although a capture has posted it, and does not rely on history from before a gap. A `partial` row with a capture's amount is `posted_before`.
  A hold also ends if its 0100 comes after the row of its increment or its 0200, or if an advice gets `00` after a row that has named it. A message that gets `94` ends no hold.
- The sixth rules match a completion to a row that names its advice or another copy of its 0100. No row of a file declines a part or an equal refund in the same file.
- Purchases that span an upgrade from before the fourth rules are matched to their rows [as far as the old data allows](../journal/bugs/purchase-across-an-upgrade-is-posted-twice.md). Give the edges and `clear` the archive.
- `clear` refuses a copy of a file whose columns were dropped, added or respelled, and names the earlier file. Its new `--note` says that a file's rows are other purchases, as daily standing charges are.
  `clear` and `import` begin again by themselves after 16 epochs, and they and `card import` wait a minute for a node at their start.
- A shard refuses the mark that ends a batch of `clear` if it has begun an epoch since the rows were confirmed. A row that quotes an ISO 8583 message which never arrived needs one more day of history.
- `edge --card-key` and `clockwork card` [keep card numbers out of the ledger](../docs/gateways/cards.md). An account can have several cards, and one can be blocked. `card import` links a file of them,
  and `import` takes a `currency` column.
- Errors say what is wrong with an amount or a limit. An ID is written as 32 hexadecimal digits everywhere (a listed hold's is its new `hold` field), and HTTP and the
  command line also read it as a UUID or a ULID.

**Settings and the command line**
- `--help` groups the commands by who uses them. A build with `--no-default-features` has no test rigs.
- `dev` takes disk space only as it is written, and answers `too_old` for an ID that is older than the retry window.
- Ten settings that only tests change have moved to a [`[testing]` table](../docs/internals/chaos.md#settings-for-tests), and `copy_streams` is gone.
  `--set` takes the ten by their bare names. A cluster file with old keys is refused, with a list of what to change.

**Renamed.** A cluster file, dashboard or script that was written for 0.1 needs these new names. The HTTP routes, the feed's JSON and the gateway protocol keep theirs.

| Kind | Was | Is |
| --- | --- | --- |
| Setting | `lane_bytes`, `door_threads` | `sequencer_bytes`, `router_threads` |
| Setting | `turn_budget_per_s`, `longest_turn_micros` | `send_window_budget_per_s`, `longest_send_window_micros` |
| Command | `recover rebuild-record`, `--record`, `--no-record`, `bench-edge --door` | `recover rebuild-configuration`, `--configuration`, `--no-configuration`, `bench-edge --listener` |
| Metric | `shard_copies`, `unfit`, `held_slot`, `rot_found`, `remembered_ids` | `shard_replicas`, `unhealthy`, `durable_slot`, `corruption_found`, `idempotency_entries` |
| Metric | `repairs_sent`, `gateway_repairs`, `turn_seconds`, `gateway_turn_seconds` | `retransmissions_sent`, `gateway_retransmissions`, `iteration_seconds`, `gateway_send_window_seconds` |
| Metric | `edge_wait_seconds`, and the edge's label `door` | `edge_latency_seconds`, and `listener` |
| Alert | `ClockworkCopiesDisagree`, `ClockworkShardShortOfCopies`, `ClockworkNodeUnfit`, `ClockworkRotFound` | `ClockworkReplicasDisagree`, `ClockworkShardShortOfReplicas`, `ClockworkNodeUnhealthy`, `ClockworkCorruptionFound` |
| JSON key | `held`, `unfit`, `remembered`, `door` | `durable`, `unhealthy`, `idempotency_entries`, `router` (`listener` in `bench-edge`) |

## 0.1.0 (2027-01-05)

The first release. [README.md](../README.md) says what was measured and what is missing.

**The ledger**
- Authorizations, credits, reads and reversals in one total order, on a grid of up to 64 nodes.
- Holds with capture, release and expiry; partial approvals; freezes and caps; a profile for each account.
- A request ID is applied at most once, through any gateway.
- IDs and account numbers are hashed with a secret of the cluster, so no caller can choose ones that collide.

**Surviving faults**
- Failover through an arbiter, built in or in etcd.
- No burst makes a busy node look dead, and a flooder does not get others refused. Requests are admitted by their cost, which counts
  their answers, so a caller with thousands of profile reads in flight is told `overloaded`. `requests_in_flight` counts that cost.
- Rejoining under load from an old, damaged or empty disk, and a cold start after a total outage.
- No one machine's clocks can carry ledger time over 5 s ahead. So a lone replica needs the arbiter to be up, and a restored cluster waits for
  clocks that are behind its backup. `fault clock` can make the monotonic clock jump and drift, and `ClockworkLedgerTimeOff` watches ledger time.
- `recover accept-loss` never loses more than it announced, and `recover rebuild-record` does not take the word of a damaged folder.
- Release builds check the invariants of the protocol and of storage, and stop on an integer overflow.

**Clients**
- A Rust client, a Python package, and an edge for HTTP and ISO 8583.
- An ISO 8583 message with a code or a field that the edge does not fully understand is declined, with the reason in field 44.
- Mutual TLS and encrypted frames, with a built-in authority, roles, renewal and revocation.
- Each role has a quota of a node's and an edge's connections, so other roles cannot lock gateways out.

**Operating**
- Prometheus metrics and alerts, health and readiness, JSON logs, a status page and `doctor`.
- `status` exits with 1 unless every shard serves. Its JSON says the same in `serving`.
- Online backup to a folder or S3, and restore to any number of shards.
- A feed of every change for settlement, as JSON lines, Parquet or binary records. `--until-now` takes its end from a read through the
  log, and a position from another cluster or from the future is refused. Its files are scrubbed and repaired from another
  replica, and `wait` and `feed --reach` read them all, and fail on a gap.
- Drains, rolling restarts, moving a node, adding and removing a replica, and import from CSV.
- systemd units, shell completions and a runbook.

**Checking**
- A load tool and a checker of histories, a deterministic simulator, a model checker, chaos on real processes, fuzz targets and an outside audit.

Builds from before this release wrote other formats. Their folders and processes are refused, but their backups restore.
