# A batch recorded its exceptions one after another

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients.

**How it showed.** With a shard down, each event that the edge refused added 2 s to its batch. A stopping edge hung up on such a batch, whose payment had been made.

**Cause.** An exception is sent when its event's answer is awaited, and the batch awaited the answers in turn.

**Fix.** It awaits them together.

**Test.** `test_a_batch_records_its_exceptions_side_by_side`, and `testing/regressions/clients/batch_of_refused_events_waits_two_seconds_for_each.py`.

**Cost.** One more allocation for each request of a large batch, which we did not measure.
