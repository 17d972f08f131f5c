# A faulty replay was stored before it was held to its pledge

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [pledges](../decisions/pledges.md) on real processes, before any release had them.

**How it showed.** Both replicas were killed just after an answer. One replayed with a flipped balance, and waited 3 s for the cold start with its log over half full. It published a checkpoint and its feed, and stopped for its pledge only when the epoch opened. After a restart it joined with no alarm, and later approved more than the balance.

**Cause.** A replica stores unchecked results if the check may never come. Pledges were judged only in an open epoch, so they did not hold that back. The model has no checkpoints.

**Fix.** A replica stores no unchecked result while a pledge, or a record in its log's tail, differs from its own (`ordering/replica.rs`).

**Test.** `testing/regressions/replays/replay_that_waits_for_its_peer_outlives_its_pledge.py`.
