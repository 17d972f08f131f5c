# An archiver that stalled through a loss removed its notice too soon

Severity: wrong answer. Status: fixed.

**How it showed.** The archiver had fetched a payment that `recover accept-loss` then gave up, and stalled. When it went on, it committed an earlier batch, found that the cluster had all that the archive had, and removed
[the notice](lookups-without-a-cluster-show-lost-changes.md). Then it committed the lost payment. Lookups and queries showed that until the repair, or for good if the archiver was stopped.

**Cause.** It compared the manifest with the cluster, and overlooked what was still on its way into the manifest.

**Fix.** On finding a notice it has every shard decide a barrier, and compares only once the archive has passed that. With `--until-now` it compares when all is committed.

**Test.** `an_archiver_that_stalls_through_a_loss_keeps_the_notice_while_it_commits_what_it_had_fetched`.

**Cost.** Readers are let in about a second later, and only once the archiver has caught up.
