# An alert did not cover the state that it was named for

**Cause.** Metrics were made for a replica and forgot the witness, or vanished with the process that was in trouble. Counters that began above zero, and windows that a restart began again, hid the rest.

**What holds now.** Alerts watch states where they can, and are tested with promtool.

## The bugs

- [A crash loop silenced the alert for a full disk](../bugs/crash-loop-silences-the-alert-for-a-full-disk.md)
- [A folder that was found damaged at a start raised no alert](../bugs/damage-found-at-a-start-raises-no-alert.md)
- [An open exception raised no alert, or its alert ended](../bugs/open-exception-raises-no-alert.md)
- [Corruption on a witness's disk raised no alert](../bugs/witness-corruption-raises-no-alert.md)
- [Damage in the archive raised no alert, and ended one](../bugs/damage-in-the-archive-raises-no-alert.md)
- [Every card payment was declined, and no alert fired](../bugs/full-memory-for-holds-raises-no-alert.md)
- [No alert named a witness that could not save its entries](../bugs/no-alert-for-an-unsaved-witness.md)
- [The count of corruption went with the replica that had found it](../bugs/corruption-count-goes-with-its-replica.md)
- [The hung disk of one of two spares raised no alert](../bugs/hung-disk-of-a-spare-raises-no-alert.md)
- [Three critical alerts ended after a day, or never began](../bugs/critical-alerts-end-after-a-day.md)
- [Two critical alerts counted a voter that was cut off](../bugs/alerts-count-a-voter-that-is-cut-off.md)
- [`status` said that a serving shard's replicas disagree](../bugs/status-says-a-serving-shards-replicas-disagree.md)
