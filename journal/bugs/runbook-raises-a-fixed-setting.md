# The runbook says to raise `log_bytes`, and no node then starts

Severity: wrong advice. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** The entry for `ClockworkBackupGap` says to raise `log_bytes`. After that change `restart` refused, and a replica that was killed failed at every start for as long as the files stayed so.

**Cause.** The setting is fixed when a cluster is made. No test follows the runbook's steps.

**Proposed fix, untried.** Take that step out of the runbook, and correct `docs/internals/storage.md`.

**Tests.** `manual/runbook_raises_log_bytes_and_no_node_starts_again.py` is expected to fail.
