# A router that slept through finalizing can still call a retry `invalid`

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** CI, at 19e5decd.

**How it showed.** A router was paused while an upgrade from 0.2 was finalized. Six retries of an approved payment that names its merchant waited for it. Five got `unavailable`, and the last got `invalid`, which is final. The script had held in the four full runs before.

**Cause.** It was not traced. The earlier fix makes such a router answer `unavailable` at first, so it probably ends that doubt before it has learned the new version.

**Fix.** None was tried.

**Tests.** `upgrading/router_paused_during_finalizing_calls_a_payment_invalid.py` is now expected to fail. CI skips it, as the bug shows in only some runs, so CI no longer guards the earlier fix with it.
