# A late reversal left the daily cap used up

Severity: wrong answer. Status: fixed.

**How it showed.** The day's only payment was given back late, and a payment of 1 then got `over_daily_cap`.

**Cause.** The archive did not know against which day a payment had counted.

**Fix.** The feed has that day as `cap_day`, and a late request carries it. The checker and the ledger's model no longer excuse late reversals.

**Test.** `a_late_reversal_lowers_the_count_against_the_daily_cap_only_on_the_payments_own_day`.

**Cost.** Nine more bytes in the feed for a payment under a daily cap.

**What remains.** What an earlier release archived has no day.
