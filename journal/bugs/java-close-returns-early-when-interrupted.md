# Java's `close` does not wait on an interrupted thread

Severity: lost replies. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the package and its host, on real processes.

**How it showed.** `shutdownNow` interrupted a worker that had 100 payments in flight. Its `close` returned silently before they had ended, and the ledger applied all of them.

**Cause.** `Gateway.close` gives up its wait as soon as it finds its thread interrupted.

**Proposed fix, untried.** Wait to the end, and set the thread's flag again afterwards.

**Tests.** `clients/java_close_does_not_wait_on_an_interrupted_thread.py` is expected to fail.
