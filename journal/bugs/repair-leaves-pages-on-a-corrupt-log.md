# A repair left pages of IDs resting on the corrupt log

Severity: lost data. Status: fixed, and never released.

**How it showed.** After 3 million payments, the first 40 MiB of a running node's log were zeroed. The node logged the corruption and then a checkpoint, which the runbook takes for the repair, and `wait` passed.
But 50 of its pages still rested on the log. The other replica then lost its disk, both restarted, and the shard had no usable folder.

**Cause.** The repairing checkpoint wrote new pages whole, but took over the older files as they were. The scrub then found those one at a time, two in a second, and took a checkpoint for each.
At that pace, 10 GB of pages would have taken 40 minutes on an idle shard.

**Fix.** A checkpoint that repairs corruption writes every resting page again from memory, whole.

**Tests.** The scenario `repair-leaves-pages-on-a-corrupt-log`.

**Cost.** Such a checkpoint may write the whole idempotency table once, at the usual pace, even if the damage was elsewhere. The disk's budget counts whole pages anyway.

Damage to the page after the log's end was [a bug of its own](corrupt-page-after-the-end-of-the-log.md).
