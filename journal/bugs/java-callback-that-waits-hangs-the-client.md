# A Java callback that waits with `allOf` hangs the client

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the clients, on real processes.

**How it showed.** One payment's callback sent two requests and waited with `CompletableFuture.allOf(...).join()`. It got no exception, and no future of that client ended again. A later payment was debited all the same, and `close` never returned.

**Cause.** One thread completes all futures. Only `ReplyFuture` refuses to be awaited on that thread, but `allOf`, `anyOf` and chains that begin elsewhere give plain futures. Nothing else notices that the thread stands still.

**Proposed fix, untried.** Watch the thread, and hand the replies to another when it makes no progress.

**Tests.** `clients/java_callback_that_waits_for_all_hangs_the_client.py` is expected to fail.
