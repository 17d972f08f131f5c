# A voter with a false clock erased other voters' receipts

Severity: stall, in tests that share a host. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the receipts](voter-restarts-beside-a-dead-machine.md). No release has it.

**How it showed.** A voter started under libfaketime, a day ahead. Another cluster's voter then restarted beside a dead machine, had no receipt, and its shard stopped.

**Cause.** Each start removes the host's expired receipts, so that they do not pile up. It judged the files' times by its own process's clock.

**Fix.** It compares them with the time of a file that it has just made.

**Tests.** Only `time/voter_with_a_false_clock_erases_other_voters_receipts.py`, which has a `/dev/shm` of its own.

**Cost.** None.
