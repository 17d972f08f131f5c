# `inspect` is not held to pledges

Severity: wrong answer. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of [pledges](../decisions/pledges.md) on real processes.

**How it shows.** Both replicas are killed just after an answer, before its record is written. `inspect --accounts` then replays a folder with faulty memory of its own. It lists a wrong balance and exits with 0, where the runbook promises 1. No money moves, and a node's replay of the same folder is checked.

**Cause.** The command holds its replay only to records.

**Why it is open.** One folder cannot tell an answered pledge from the wrong one of a replica with bad memory, and the runbook's comparison expects 0 for the latter. The command needs a third outcome, and the runbook a row for it.

**Test.** `testing/regressions/replays/inspect_is_not_held_to_pledges.py`.
