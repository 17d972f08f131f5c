# Revoked callers kept their idle connections

Severity: security. Status: fixed.

**How it showed.** 42 s after its revocation, a key still had all of its 240 silent ISO 8583 connections, and honest gateways were turned away.

**Cause.** An edge looked at a caller's standing only when bytes moved. So did the `transfer`, `admin` and arbiter's ports.

**Fix.** Every idle connection looks four times a second.

**Tests.** `test_a_revoked_caller_that_stays_silent_loses_its_connections` (end to end), and `an_idle_caller_is_hung_up_on_once_it_is_revoked` in `net`.

**Cost.** Four wakeups a second for each connection at those ports.
