# A witness took a full batch for a full log

Severity: stall. Status: fixed.

**How it showed.** Two slow syncs under load stopped a shard, with the witness's log 3% full.

**Cause.** An entry that waited for the next batch counted as waiting for space, and that verdict stands until the base moves.

**Fix.** The log tells a full batch from a full ring.

**Test.** The scenario `full-batch-looks-like-a-full-log`.

**Cost.** None.
