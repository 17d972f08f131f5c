# A joiner that cannot outrun the load copies for ever

Severity: stall. Status: open.

**How it shows.** With a log of 4 MiB and 20,000 requests a second, an emptied replica with a slow disk was still joining after 45 s and 31 copies. At e3b3163 it served after 3 s. Payments go on, and `ClockworkRejoinSlow` fires.

**Cause.** This came with the fix of [slow-copy-stops-payments](slow-copy-stops-payments.md). A joiner may now delay requests but not have them refused, so its source's log can go round before the copy is done.

**Why that fix was kept.** The old bug stopped a shard that had enough members, which is worse. The joiner gets in once the load falls, or with a larger `log_bytes`.

**A fix** would keep the entries for a joiner outside the ring, or let it fetch them from the feed. Neither was tried.

**Test.** `testing/regressions/known/joiner_never_catches_up.py`, which is expected to fail.
