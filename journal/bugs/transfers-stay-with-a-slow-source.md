# Transfers stay with a slow source

Severity: stall. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of f58ca581, which caused it.

**How it showed.** With one replica's link at 1 Mbit/s, a backup had not ended after 80 s, nor a rejoin after 50 s. Release 0.3 turns to the fast replica.

**Cause.** The fixed timeout that lost the feed on a slow link was also what changed the source.

**Fix.** None was tried yet. The commit stays, as a lost feed is worse. A transfer should keep a slow source only after it has tried the others.

**Tests.** `backup_stays_with_a_slow_replica.py` and `joiner_stays_with_a_slow_source_of_the_feed.py`.
