# A voter was blank after a failed sync and a torn write

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools, from a lead of the tests of power cuts.

**How it showed.** The sync of a new turn failed, and the voter ended. Its next start read that turn from the page cache, and wrote over the other file. A power cut tore
that write, and the voter began empty. The lead had feared that it would go back by a turn under the same disk's ID, which it did not.

**Cause.** The start synced the file that it had read, and took it for durable. After a failed sync the kernel takes those pages for clean, so a second sync writes
nothing.

**Fix.** The start writes the bytes that it has read over themselves, and then syncs. A torn write of equal bytes changes nothing.

**Tests.** `power/voter_is_blank_after_a_failed_sync_and_a_torn_write.py`, which needs a file system that drops pages after a failed sync.

**Cost.** A voter writes one file of 0.5 MiB, and 32 KiB more for each shard, at each start.
