# A router that slept through finalizing can still call a retry `invalid`

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** CI, at 19e5decd.

**How it showed.** A router was paused while an upgrade from 0.2 was finalized. Six retries of an approved payment that names its merchant waited for it. Five got `unavailable`, and the last got `invalid`, which is final. The script had held in the four full runs before.

**Cause.** We first guessed that the router ended its doubt before it had learned the new version. In fact an I/O thread read the clock, was paused, and then read its sockets. By that old time the core was alive and its knowledge fresh. Of 12 routers that were stopped just there, 11 said `invalid`, and of 6 that were stopped while idle, none.

**Fix.** The doubt rested on time, and is gone. A router [says `invalid` only if no later version would take the request](../decisions/one-previous-release.md#a-routers-refusal).

**Tests.** `upgrading/router_paused_inside_a_read_calls_a_retry_invalid.py` stops each router at that very place. `upgrading/router_paused_during_finalizing_calls_a_payment_invalid.py` is in CI again, and a test in `router/src/sessions/tests.rs` needs no processes.
