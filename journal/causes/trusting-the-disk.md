# We misjudged what a disk promises

**Cause.** A file was taken to be durable before its folder was synced, or after a sync had failed. Damage passed for a torn write, and a lost mount for damage. Some repairs left the bad bytes in place, and some small faults cost a whole file or folder.

**What holds now.** The crate `durable` makes every file and folder. A batch is never written over zeros, so [a start can tell a torn write from damage](../../docs/internals/storage.md#what-a-starting-node-makes-of-it).

## The bugs

- [A bad sector that held nothing cost the whole folder](../bugs/unreadable-free-page-costs-the-folder.md)
- [A change of the card key could leave the ledger with a key that nobody has](../bugs/ledger-asks-for-a-card-key-that-nobody-has.md)
- [A damaged run was published unchecked](../bugs/damaged-run-is-published.md)
- [A flipped bit in `version` kept a replica down](../bugs/damaged-version-file-keeps-a-replica-down.md)
- [A folder that existed was taken to be durable](../bugs/existing-folder-is-taken-to-be-synced.md)
- [A job that followed a failed write of the feed panicked](../bugs/job-after-a-failed-write-of-the-feed-panics.md)
- [A medium error stopped a node at every start](../bugs/medium-error-stops-a-node-at-every-start.md)
- [A mount that had lost its server passed for a damaged disk](../bugs/lost-mount-passes-for-damage.md)
- [A query gave a wrong sum from a file that was damaged after it was published](../bugs/query-reads-a-damaged-published-file.md)
- [A repair left a corrupt page after the log's end](../bugs/corrupt-page-after-the-end-of-the-log.md)
- [A repair left pages of IDs resting on the corrupt log](../bugs/repair-leaves-pages-on-a-corrupt-log.md)
- [A voter was blank after a failed sync and a torn write](../bugs/voter-is-blank-after-a-failed-sync.md)
- [A witness's log was never scrubbed](../bugs/witness-is-not-scrubbed.md)
- [A zeroed sector of the last batch passed for a torn write](../bugs/zeroed-sector-passes-for-a-torn-write.md)
- [A zeroed sector passed for a torn write in a log's first lap](../bugs/torn-write-in-the-first-lap.md)
- [After a failed sync, the restart believed the page cache](../bugs/failed-sync-leaves-a-hole-in-the-feed.md)
- [After a power cut, `clear` refused its own new report](../bugs/clear-refuses-its-own-torn-report.md)
- [Commands reported success before their files were durable](../bugs/commands-do-not-sync-folders.md)
- [Old blocks at the end of a reused file kept a gap in the feed open](../bugs/old-blocks-in-a-reused-file-stop-a-repair.md)
- [One unreadable sector cost the whole newest file of the feed](../bugs/unreadable-sector-costs-a-feed-file.md)
- [Recovery did not sync the folder of the parts](../bugs/recovery-does-not-sync-the-parts.md)
- [The scrub reported a broken log file as repaired](../bugs/scrub-never-repairs-the-log-file.md)
