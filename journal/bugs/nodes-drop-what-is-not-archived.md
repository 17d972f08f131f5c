# Nodes dropped changes that the archive did not have yet

Severity: lost data. Status: fixed.

**How it showed.** By reading: an archiver that was away for longer than `feed_bytes` lasts had a gap for good.

**Cause.** Nodes knew nothing of an archive.

**Fix.** The cluster file can name its `archiver`. That holder tells the nodes how far the archive is complete, and they store that and pass it on to each other. They drop nothing newer, alert early, and
refuse all but reads when seven eighths of `feed_bytes` are unconfirmed. `clockwork feed --give-up-through` ends that. Only the cluster file turns this on, and a caller can only raise the slot, so no reader can stop a payment.

`init --archive` and `dev --archive` name the archiver, and `clockwork archive` speaks with the certificate of that name. Nodes cannot turn it on when an archiver first calls, as any reader could then stop payments.
An archiver that finds no name in the file warns and goes on, since to refuse would make the very gap.

**Tests.** `nodes_keep_the_feed_for_the_archiver_and_refuse_payments_until_it_catches_up`, `init_and_dev_name_the_archiver_of_a_cluster_that_has_an_archive` and `the_archiver_speaks_with_the_certificate_that_the_nodes_wait_for`.

**Cost.** An archiver that stays away stops payments. The files can outgrow `feed_bytes` by what is decided in a tenth of a second. A cluster that names no archiver is as before.
