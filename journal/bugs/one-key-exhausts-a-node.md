# One key could run a node out of memory

Severity: security. Status: fixed.

**How it showed.** A gateway's unread answers added 2 GiB in 16 s. A reader of the feed that dialled again and again added 130 threads and 2 GiB in a second.
By reading, a router's overlapping pieces, a backup's unread replies and an edge's unread responses could do the same.

**Cause.** Each bound was for one connection. A thread whose caller had been hung up on no longer counted. Early pieces were bounded by their offsets, not their bytes.

**Fix.** A router's buffers have 256 MiB in all, and beyond that the holder who has most loses connections. A service counts a thread until it ends, and runs only
8 calls of one reader at once (`net/src/guests.rs`). Early pieces may take four windows, and further ones count as lost. An edge has 256 MiB for calls and responses.

**Tests.** `router/src/sessions/tests.rs`, `net/tests/calls.rs`, `protocol/src/transport/link/incoming.rs` and `edge/src/share.rs`.

**Cost.** A ninth call of one reader waits. Under the same attacks a node now grew by up to 830 MiB in a minute, and by up to 770 MiB and 41 threads in 40 s. That is more
than the budgets, as TLS has buffers of its own and the allocator keeps what was freed. The kernel's socket buffers are not counted.
