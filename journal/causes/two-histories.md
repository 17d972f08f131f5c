# A slot was taken to name one history

**Cause.** After an accepted loss or a restore, two histories can use the same slots. Readers, archives, imports and old replicas compared only slots, or relied on a list of the last 32 epochs. They then kept changes that had been given up, or skipped those that had replaced them.

**What holds now.** Whoever goes on from a position also names its history, by [a bookmark](../../docs/gateways/feed.md#going-on) or a lineage. Commands that give changes up first [leave a notice](../../docs/operating/archive.md#after-a-loss-or-a-restore) in the archive.

## The bugs

- [A backup took another history's word that its log was whole](../bugs/backup-ends-in-another-history.md)
- [A failover during a backup gave the archive a false gap](../bugs/failover-during-a-backup-leaves-a-false-gap.md)
- [A feed position of a lost history passed after `--risk-lost-answers-without`](../bugs/risky-rebuilding-leaves-no-record.md)
- [A file that was away during a repair kept its lost changes](../bugs/returned-file-keeps-lost-changes.md)
- [A lookup that cannot ask the cluster shows changes that were given up](../bugs/lookups-without-a-cluster-show-lost-changes.md)
- [A node's feed kept the changes that `accept-loss` gave up](../bugs/feed-keeps-what-a-loss-gave-up.md)
- [A position alone did not always tell that it is of another history](../bugs/feed-position-names-no-history.md)
- [A position alone passes if the cluster has no record of the other history](../bugs/feed-position-alone-passes-without-a-record.md)
- [A position was misjudged once its epoch was no longer listed](../bugs/feed-position-is-misjudged-after-32-epochs.md)
- [A reader that followed the runbook missed payments after a restore](../bugs/reader-misses-payments-after-a-restore.md)
- [A reader that resumed was not told of another shard's loss](../bugs/feed-position-hides-another-shards-loss.md)
- [A restore does not give the archive back what it has moved to `lost/`](../bugs/restore-leaves-lost-changes-out-of-the-archive.md)
- [A restore passed over the old cluster's archive](../bugs/restore-passes-over-the-old-archive.md)
- [A resumed import passed over conflicts, and over accounts that were lost](../bugs/import-passes-over-a-conflict.md)
- [A retired replica trimmed its last answers after 32 epochs without a witness](../bugs/answer-trimmed-after-32-short-epochs.md)
- [A second accepted loss brought back the payments of the first](../bugs/second-loss-undoes-the-first.md)
- [A second restore took an open exception off the list](../bugs/second-restore-closes-an-exception.md)
- [After a restore the archiver guessed which changes the backup lacks](../bugs/restore-guesses-what-the-archive-has-lost.md)
- [After a restore, `clear` exited with 1 and nothing was listed](../bugs/unconfirmed-posting-closes-an-exception.md)
- [After a second restore the archive hid a gap](../bugs/archive-hides-a-gap-after-a-second-restore.md)
- [After an accepted loss the archive lacked a payment, and its late retry was applied again](../bugs/archive-misses-an-adopted-entry.md)
- [After an accepted loss, an import's bookmark hides a conflict](../bugs/import-bookmark-hides-a-conflict-after-a-loss.md)
- [An archive hid the payments that a restore brought back from an accepted loss](../bugs/archive-hides-a-loss-that-a-restore-brings-back.md)
- [An archive overlooked a second loss whose epoch was no longer listed](../bugs/second-loss-is-forgotten-by-an-idle-shard.md)
- [An archiver that stalled through a loss removed its notice too soon](../bugs/stalled-archiver-removes-the-notice.md)
- [An edge settled late requests from changes that the ledger had given up](../bugs/late-request-believes-a-lost-history.md)
- [An import doubted its accounts if a split had moved them all](../bugs/import-doubts-accounts-that-have-all-moved.md)
- [An import that was run again after a split doubted its own accounts](../bugs/import-doubts-moved-accounts.md)
- [An upgrade left a false gap in the archive, so no earlier payment could be reversed late](../bugs/upgrade-leaves-a-false-gap-in-the-archive.md)
- [Lookups showed changes that the cluster had given up](../bugs/lookups-show-lost-changes.md)
- [Routers refused a shard whose epochs had been taken back](../bugs/routers-ignore-a-rebuilt-configuration.md)
- [The advice for a lost bookmark went by how far the slots had got](../bugs/advice-for-a-lost-bookmark-goes-by-slots.md)
- [The archive cannot return to a restored cluster that it has left](../bugs/archive-cannot-return-to-a-restored-cluster.md)
- [`archive --after-restore --backup` passed over a wrong backup](../bugs/archiver-passes-over-a-wrong-backup.md)
- [`archive --until-now` succeeds without having checked a shard's history](../bugs/until-now-trusts-the-slots-of-a-lost-history.md)
- [`clockwork lookup` showed lost changes while their shard was idle](../bugs/lookup-trusts-an-idle-shard.md)
- [`clockwork lookup` showed the changes of an earlier restore](../bugs/lookup-trusts-an-earlier-restore.md)
- [`migrate` brought a lost payment back into the feed](../bugs/migration-brings-a-lost-payment-into-the-feed.md)
- [`restore --configuration` took another backup's configuration for its own](../bugs/restore-takes-another-backups-configuration.md)
