# `inspect` was not held to pledges

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [pledges](../decisions/pledges.md) on real processes.

**How it showed.** Both replicas were killed just after an answer, before its record was written. `inspect --accounts` then replayed a folder with faulty memory of its own. It listed a wrong balance and exited with 0, where the runbook promises 1. No money moved, as a node's replay of the same folder is checked.

**Cause.** The command held its replay only to records.

**Fix.** Where there is no record, it holds the replay to the folder's pledges. One folder cannot tell an answered pledge from the wrong one of a replica with bad memory. So the command says that either this host or the node was faulty, and that an equal list from another replica settles it.

**Cost.** The folder of a replica that diverged only in memory now exits with 1, although its list is right. That names the machine to test, which the runbook could not do before. Two tests that demanded 0 of such a folder now allow this one message, and only for the faulty replica.

**Rejected.** An exit code of its own would break the runbook's promise of 1 for a replay that differs from an answer. A warning with 0 would let a script rely on a wrong list.

**Test.** `testing/regressions/replays/inspect_is_not_held_to_pledges.py`.
