# The follower expired nothing after a brief leap

Severity: a disk that fills. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** All wall clocks leapt 30 days ahead for one second. With `--keep 3s`, every moment since then was still kept 25 s later.

**Cause.** The oldest volume with a young date held expiry back, and the leap's volume would have been young for 30 days.

**Fix.** The newest volume with only old dates counts instead, since no volume is younger than a later one.

**Test.** `a_false_date_neither_expires_a_young_moment_nor_keeps_an_old_one` in `admin/src/backup/continuous/simulation`. It replaces `follower_expires_nothing_after_a_brief_leap.py`.
