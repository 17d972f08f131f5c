# The follower forgets an archive that is away

Severity: lost data. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** The archiver had been stopped for longer than `--keep`, and the follower rightly kept the log from the archive's end. Then the archive's disk was away for some seconds. The follower removed that log,
and a later restore left a gap in the archive. Balances were right.

**Cause.** One look at the archive that failed, or that found an empty folder, counted as "there is no archive". But an archive that is out of reach is just the one that falls behind.

**Fix.** The end that was last seen stands, with a warning, until the follower sees another or is started with a cluster file that names no archive. So a follower that loses sight of the archive for good expires nothing more.

**Test.** `backup/follower_forgets_an_archive_that_is_away.py`.
