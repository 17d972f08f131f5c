# A router that had missed the finalizing called sound payments invalid

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of upgrades.

**How it showed.** A router was cut off while an upgrade from 0.2 was finalized. For up to 2.5 s after its return, it refused the retries of an approved payment that named its merchant as `invalid`.

**Cause.** A router learns the version from a greeting every 2 s, and believed the last one for ever. Finalizing does not wait for a router that it cannot reach.

**Fix.** A greeting's word lasts for 4 s. After that a router answers `unavailable` to what needs a later version, and greets four times a second. Finalizing waits those 4 s if any router is silent.
A second independent test paused a router instead. Its gateways' threads woke before the core had raised the doubt, so they now also doubt the version while the core is silent.
Always answering `unavailable` would be simpler, but `clear` and `resolve` tell by `invalid` that an upgrade is not finalized.

**Tests.** `a_request_of_a_later_version_is_invalid_only_while_the_version_in_use_is_beyond_doubt`, `upgrading/router_that_missed_finalizing_calls_a_payment_invalid.py` and `upgrading/router_paused_during_finalizing_calls_a_payment_invalid.py`.

**Cost.** Finalizing takes 4 s longer while a router is down. A router can still be misled by an idle spare that was cut off with it, until that one hears from the voters.
That is by reading. In five runs with both on one machine that was cut off, no retry got `invalid`.
