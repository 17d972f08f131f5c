# `move` was refused after `voter replace` to the same host

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of membership, which followed the runbook's steps for a dead machine.

**How it showed.** The voter took port 7400 of the new host, and `move` then refused, as it wanted the same.

**Cause.** `move` did not pass over ports that were taken. Neither did `replica add` and `routers add`.

**Fix.** All three take the first free ports, as `spares add` does. A node's own ports count as free for its `move`, so that repeating the command gives the same addresses. There is no cost.

**Test.** `testing/regressions/membership/move_after_voter_replace_is_refused.py`.
