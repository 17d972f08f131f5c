# A restored cluster heeded no dismissal from before finalizing

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A row was dismissed under release 0.3, and this release restored the backup. The row was then sent over HTTP, and was debited.

**Cause.** Finalizing gives such choices to their accounts' shards. A restored cluster begins at version 16, and is never finalized.

**Fix.** `archive --after-restore` gives them once it has caught up, and warns if it cannot, as without an issuer's certificate. The runbook now runs it before the gateways get the new addresses.

**What release 0.4 left.** An event that came before that was posted. With the senders started first, the tester's row still came 0.6 s too early. `restore` itself cannot bind them: the backup has only hashes, and replicas that each read the archive could differ.
[Copying the hashes to every shard](resolutions-bind-nobody.md) would do. By reading, an `upgrade --finalize` that is killed just before its end leaves them unbound too, until it is run again.

Once every shard could keep [an unknown card's dismissal](dismissal-of-an-unknown-card-is-missed.md), we weighed these by reading the code, and built neither.

| Way | Obstacle |
| --- | --- |
| Have `restore` give every shard all the hashes in the same way | That table goes by purchase, and a hash names none. It takes a second table and a new part of a checkpoint, and each shard would need memory for every choice of `resolve --earlier`, so a backup might no longer fit. |
| Have a restored shard refuse events from before its backup until the choices are bound | No shard can tell whether another has hashes, so every such restore would wait. One without its archive would wait for good. |

Rules 10 take [the second way](../decisions/one-reference-is-posted-once.md#the-fence). Only a backup from before the shards were bound waits, and only beside an archive.

**Tests.** `a_dismissal_that_a_backup_has_only_under_its_key_binds_every_sender_after_the_restore` and `clearing/restore_from_0_3_leaves_dismissals_unbound.py`, with `clearing/row_overtakes_the_dismissals_of_a_restored_0_3.py` for the wait.

**Cost.** By the runbook, payments resume one short run of the archiver later.
