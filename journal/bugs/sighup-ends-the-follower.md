# SIGHUP ended the follower

Severity: a stop. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** SIGHUP ended the follower, although `SECURITY.md` calls it harmless.

**Cause.** `backup --follow` was missing from the list of commands that are services.

**Fix.** It is in that list.

**Test.** `backup/sighup_ends_the_follower.py`.
