# The changelog of release 0.5

Its steps still apply to a cluster that comes from an earlier release. [Another page](changelog-through-0.4.md) has the releases before it.

## 0.5.0

Upgrade from 0.4 [while the cluster serves](../docs/operating/upgrading.md). That page also covers earlier releases, which must stop and migrate, as must a cluster that 0.4 has never finalized.
Changes to the ledger's rules take effect when the upgrade is finalized.

### Before you upgrade

1. With release 0.4, finish every clearing file, and resolve the exceptions of rows that lack a step or a reference. Afterward those can only be dismissed, and their rows sent again.
2. Have the network give **every clearing row a `step` and a `reference`**, also rows with `hold`. The step is `P01`, and `P02` for a purchase's next shipment. The reference is the acquirer reference number, and over HTTP or from Python it is the `digest`.
3. See that a row with `hold` names a hold that its account has had. Use `life_cycle` for an offline sale.
4. Take times from the feed or from `status`, and never from a position. **A slot's number is no longer a Unix millisecond.** Order the feed by position: each shard has its own ledger time, so `time` can fall from one shard's record to another's.
5. Upgrade the Python package with the cluster. The old one cannot read the new archive.
6. If you chose the memory budgets by hand, see that each machine has a third more than they come to. A node now counts up to 288 MiB for transfers before it starts.

### After you upgrade

1. Finalize, with the archive and an issuer's certificate at hand. `clear` and `resolve` refuse to run until then, and the old rules for time stay in force. Finalizing waits while a shard's clocks are in dispute.
2. Take a backup, and load `deploy/alerts.yml` again.
3. Take [the settlement query](../docs/operating/archive.md#queries) from the guide again. After an outage of every machine, the old one would settle payments on the wrong day.
4. Mend the scripts that call these commands:

| Command | Now | To go on as before |
| --- | --- | --- |
| `archive expire` | Says what would go, and asks. | Add `--yes`. |
| `card import` | Links nothing if any line is wrong. | Add `--skip-errors`. |
| `clear` | Stops at an unused column beside rows without a `type`, as it may say which are refunds. | Name it with `--ignore-column`. |
| `clear`, `import`, `card import` | Refuse a last row without a line ending, if [a cut may have changed it](../docs/operating/import.md). | Compare the row with its source, and end the line. |
| The same | Stop at a line that has other fields than the header or may be a second header, even with `--skip-errors`, as files may have been joined there. | Run the command once for each file. Remove trailers, and quote fields that have a separator. |
| The same | Refuse accounts that look like card numbers. | Add `--accounts-are-not-cards`. |
| `clear` | Refuses a `reference` with a `,`, `;` or `\|`, which is what a joined file's header leaves in it. | Finish such rows with release 0.4, and have the network send plain references. |
| `restore` | Leaves ledger time behind for half the backup's age, unless `dev` starts the cluster. | Check the clocks, and run `recover accept-time`. |
| `resolve --step P00` | Is gone. | Give the row's real step. |

If an archive's or a backup's folder has a mode such as 750, or a default access list, those readers can now read its new files. Use 700 to keep them private.

In Rust, `Client::link_card` replaces `link_card_known_as`, `copy_resolution` is gone, and `FeedError::OtherBookmark` replaces `NoSuchChange`. `Coverage`, `Change` and `BlockHeader` have new fields. Whoever settles late requests from a store of their own must go by `BlockHeader::newest_id_millis`.

### Promises that have changed

Two promises about time are weaker:

- A hold still expires at most 5 s late, except after an outage of length G that half or more of a shard's replicas, spares and voters shared. Ledger time is then G behind for up to G/2, and holds and daily caps wait for it. `recover accept-time` closes the gap at once.
- One right clock no longer forbids a leap of the others. Ledger time follows a leap once the clocks have held to it for half its size: one of 60 s after 30 s, and one of eight days after four days.

In return, no step or leap of the wall clocks within the certificates' lifetime stops a shard or changes the order across shards. `status` shows any gap, an alert fires for one of over a minute, and records carry `wall` beside `time`.

Two smaller changes are described elsewhere on this page:

- In the feed, [`time` may fall](#before-you-upgrade) from one shard's record to another's.
- After a link or a change of key, a row that was dismissed on an unknown card is [listed once more](#fixed), where it used to be `resolved`.

### New

- [Transfers](../docs/gateways/transfers.md) move money between any two accounts of one currency. The feed has three new kinds for them, which a sum of takings must leave out.
- [`clockwork reconcile`](../docs/operating/archive.md#proving-the-books) proves that the books balance.
- [A list of transactions](../docs/operating/archive.md#lookups) can wait for the payment just made, and an issuer can find a payment by its ID alone. A record says which card paid, and has the merchant's name, from field 43 too.
- [A continuous backup](../docs/operating/backup.md): `backup --follow`, and `restore --at` any moment. `status`, the metrics and the alerts show the latest such moment, and `deploy/` has a unit and a daily drill.
- [One process can run a machine's shards](../docs/operating/operating.md#shards-that-share-a-machine), once the upgrade is finalized. `dev` and `bench` do so, so a script that kills one of their nodes by its process ID needs `--process-per-node`.
- After finalizing, an answer takes one sync and one round trip instead of two. That halves its time between sites.
- A shard takes bursts with a shorter queue, and the scrub of the feed delays fewer syncs.
- The metric `stage_seconds` says where a request's time goes, and `bench` prints it. `bench --archiver` measures a cluster beside its archiver.
- `status` says when requests are being refused as `overloaded`.
- Busy gateways no longer ask a healthy router for signs of life, which saves it up to a fifth of its replies. `Driver` has `poll_timed` and `prefetch`, for threads with many gateways.
- `cargo xtask package` builds a Debian package and a portable wheel. The package's units start `/usr/bin/clockwork`, so remove any copies from `/etc/systemd/system` when you change to it.
- `restore` rebuilds several shards at once, and fills the archive from the backup's log. With `--old-cluster-is-gone`, gateways and issuers that have this release's client keep their certificates.
- A replica checks its own memory before it publishes a checkpoint, and stops alone if that is faulty.
- A checkpoint is written only as fast as the log needs, and at least at 128 MiB/s. `checkpoint_bytes_per_s` is now its limit.
- After finalizing, one spare keeps up with 16 shards when a site is lost, as it slows their pace when it is the witness of more than two. `init` and `status` warn if it would get more. Until you finalize, a cluster of over 16 shards has no relief for a busy spare.
- A router's death no longer leaves the others overloaded by pings, as gateways ask for signs of life by datagram. A driver of your own gets that by calling `Gateway::poll_questions`.
- A blank replica comes back sooner, as it loads its checkpoint while it copies.
- Python has `authorize_by_card` and `place_hold_by_card`, which decline a blocked card.
- There is [a Java client](../docs/gateways/java.md).
- Nodes log who takes each backup and reads the feed, and voters who changes a record.

### Fixed

- One reference is posted once within a purchase, and nobody can overrule that. A row whose step the network corrected was paid twice. Spaces around a reference no longer count over HTTP, as in a file.
- A hold's row on the wrong account is the new exception `no_such_hold`, and `resolve --purchase` refuses a purchase that does not exist.
- An event that was dismissed on an unknown card is listed once more after a link or a change of key, marked `dismissed before`, and moves no money. Other versions of it are posted as usual.
- Dismissals of release 0.3 bind every sender. Events of purchases from before the archive began are `too_old` in an upgraded cluster, and a debit that meets an early partial reversal of that release is declined.
- A ledger from release 0.1, or one that is not finalized, takes a card key only once that has found a card, or after `card trust-key`.
- A request that awaits finalizing is `unavailable`, and no longer `invalid`.
- A reader whose bookmark is of a lost history could be told to undo too little, and to skip changes. Unless the cluster has a record of where the histories part, it is now told to read again and compare.
- A hand-over could replace the sound replica with a copy of a damaged one, or report a false failure.
- A revocation list counts even if it spells its issuer in another string type.
- The edge sends `Cache-Control: no-store`, and no longer drops a kept-alive connection without saying so.
- A merchant such as `CAFÉ` no longer stops a clearing file, and locks work on NFS.
- Many spares no longer swamp a slow replica, and a starved last replica answers the part of its load that it can.
- Between distant sites, routers no longer refuse a load that the shard can carry.
- `recover accept-time` fails, and names the shard, while one does not serve.
- On a busy machine `status` could report a lost quorum while every voter served.
- A request waits at most 250 ms for a joining replica, and a gateway leaves a silent router sooner.
- A backup or a joiner leaves replicas that are slower than the log. A copy outlasts a short absence of its source.
- A cluster of one shard without routers goes on when its only member replica is cut off from the gateways and the other replica.
- A spare whose `transfer` port is closed no longer counts as a standby, and a failover prefers the spares whose paths work. A spare with a lower `mtu` may restart as a witness.
- A node is reached by IPv6 if its name's IPv4 address has no route, or if its own host knows the name only as loopback. A voter that once ran as root leaves its receipts.
