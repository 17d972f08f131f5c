# A restart with a full log gave up a sound copy

Severity: lost data. Status: fixed.

A replica restarted with a log full of uncommitted entries while the spare was away. The shard stopped counting its disk, and one destroyed machine then lost 20 of 20 credits.

**Cause.** An epoch that answers nothing committed the rest on the other replica alone. No stretch joined the first replica to that cut, so its chain counted as broken.

**Fix.** A chain is broken only if it lacks an entry that may have been answered. One that merely ends short of such a cut has a gap. Its replica stays retired, standbys skip no further than the gap, and only witnesses that close it are named.

**Tests.** The scenarios `rule-18-short-epoch-ends-no-copy` and `log-full-of-uncommitted-entries`, and `restart_with_a_full_log_gives_up_a_copy.py`.

**Cost.** If no log reaches back to the gap any more, the shard waits for that replica or for a recruit.
