# One fixed time limit covered work of any size

**Cause.** A timeout that was meant for silence bounded a whole transfer, so a slow link never finished. Elsewhere a deadline left out connecting or waiting, or every step began it again.

**What holds now.** A transfer's limit applies to a lack of progress, and a caller's deadline to the whole of its call.

## The bugs

- [A backup that began during an outage did not wait for it](../bugs/backup-gives-up-at-once-in-an-outage.md)
- [A backup turned to the weaker replica, and never ended](../bugs/backup-stays-with-the-weaker-replica.md)
- [A backup turns from one slow replica to another](../bugs/backup-turns-to-another-slow-replica.md)
- [A backup waited without limit for a shard whose clock was behind](../bugs/backup-waits-without-limit.md)
- [A clearing run that began in an outage gave up after ten seconds](../bugs/clear-gives-up-early-in-an-outage.md)
- [A forged archive could keep an edge's lookup threads for hours](../bugs/forged-archive-keeps-an-edges-threads.md)
- [A gateway took longer than its patience allows to leave a silent router](../bugs/gateway-is-slow-to-leave-a-silent-router.md)
- [A hung bucket made the archiver seem down](../bugs/hung-bucket-makes-the-archiver-seem-down.md)
- [A reader of the feed on a slow link never got a backlog](../bugs/reader-on-a-slow-link-gets-nothing.md)
- [A repeated upload was taken for a hung call](../bugs/repeated-upload-looks-hung.md)
- [A slow name server, or one lost name, stopped service](../bugs/host-names-stop-service.md)
- [An archiver whose listing or large call hung kept its shards for minutes or hours](../bugs/archiver-whose-large-call-hangs.md)
- [An edge that started in an outage answered nobody, and paid later](../bugs/edge-started-in-an-outage.md)
- [Losses and a pause, each within its bound, ended a request as `unknown`](../bugs/losses-and-a-pause-add-up.md)
- [No large file got through a slow link to a bucket](../bugs/large-file-never-passes-a-slow-link.md)
- [Over a slow link a blank replica never got the older feed](../bugs/slow-link-keeps-a-replica-from-the-older-feed.md)
- [SIGTERM did not end an edge whose archive was silent](../bugs/edge-waits-for-a-silent-archive.md)
- [Transfers stayed with a slow source](../bugs/transfers-stay-with-a-slow-source.md)
- [Voters with slow disks never finished a swap](../bugs/slow-voters-never-fail-over.md)
- [With 256 shards and slow disks, restarted voters were never named](../bugs/slow-voters-fall-behind-with-many-shards.md)
- [`--deadline-ms` did not cover connecting](../bugs/deadline-does-not-cover-connecting.md)
- [`status` reported a lost quorum on a busy machine](../bugs/status-reports-a-lost-quorum-on-a-busy-machine.md)
- [`wait` outlasted its `--seconds` while the nodes read their feed](../bugs/wait-outlasts-its-seconds.md)
