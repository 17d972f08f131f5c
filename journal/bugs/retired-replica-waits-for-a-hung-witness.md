# A retired replica waited for a witness whose disk was hung

Severity: stall. Status: fixed.

**How it showed.** Seeds 52 and 72 of the profile `lasting-faults`. After a false eviction the witness's disk hung for good. The shard stopped, although both replicas were sound.

**Cause.** Only that witness reported a log that reached back, so the replica asked it for ever, and never copied a checkpoint.

**Fix.** A witness that says that its disk is hung is no source of entries that it would have to read.

**Test.** The scenario `retired-replica-waits-for-a-hung-witness`.

**Cost.** A witness whose disk hangs for a few seconds may cause a copy that a longer wait would have saved.
