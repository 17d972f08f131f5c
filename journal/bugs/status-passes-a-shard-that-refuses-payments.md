# `status` and `wait` succeeded while a shard refused every payment

Severity: false report. Status: fixed.

**How it showed.** A tester of the operator's tools found it on real processes. The cluster file had `archiver`, and the archiver was down until the feed was full. Every payment was `overloaded`.
`status` said so in a note, but it and `wait` ended with 0, and `serving` was true. The runbook takes that to mean that payments go on.

**Cause.** Such a replica stays in the state `serving`, so that it answers reads and routers do not send a refused request again. Both commands went by that state alone.

**Fix.** For `status`, a shard does not serve while any of its serving replicas refuses payments. `wait` does not end until none does. `restart` does not wait for that, since a restart with more `feed_bytes` is one of the cures.

`/readyz` stays 200. The process does take requests: it answers reads, and its router serves the other shards. A supervisor that withdrew its address could also cut off the archiver, which alone ends the refusals.
`ClockworkFeedUnarchived` is a critical alert, and fires earlier.

**Test.** `nodes_keep_the_feed_for_the_archiver_and_refuse_payments_until_it_catches_up` now checks all three commands.

**Cost.** None.
