# The scrub reported a broken log file as repaired

Severity: lost data. Status: fixed.

**How it showed.** The last page of a running node's log was garbled, or the file deleted. The node logged the corruption and a checkpoint. At its next start the folder was damaged.

**Cause.** A checkpoint leaves bad entries behind, but keeps the file. And an idle log was not checked at all.

**Fix.** The scrub checks the file even when the log is empty. If its name no longer leads to what the process has open, the node writes a new file from the open one, and renames it into place.
It does so only once everything that the log keeps is sound, if need be after a checkpoint, as the copy would otherwise look like a shorter log.

**Tests.** The scenario `scrub-leaves-the-log-without-a-file`, and `crates/storage/tests/storage/mending.rs`.

**Cost.** Appends wait for the copy, which may get the node evicted, and the disk needs space for a second log meanwhile. Stopping the process would be simpler, but loses the shard if it is the last replica.
