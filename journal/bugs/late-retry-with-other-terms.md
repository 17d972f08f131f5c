# A late retry with another lifetime or profile got ok

Severity: wrong answer. Status: fixed.

**How it showed.** It got the first request's answer, and not `id_conflict`. The simulator had an excuse for it.

**Cause.** The feed had nothing of a request's payload but its hold.

**Fix.** The feed has a digest of the rest as `terms`. The simulator's excuse is gone.

**Test.** `a_late_retry_with_another_lifetime_or_profile_is_a_conflict`.

**Cost.** Eight or nine more bytes in the feed for such a request.

**What remains.** What an earlier release archived has no terms, and is compared without them.
