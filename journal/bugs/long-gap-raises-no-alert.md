# A gap of over an hour raised no alert

Severity: a missed alert. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** The follower was away for two hours, and the nodes overwrote their log. Once it was back, neither `ClockworkBackupGap` nor `status` told of the gap.

**Cause.** Both count an hour from the time that the follower reports, and that was the gap's beginning.

**Fix.** It reports when the gap ended, or when it found damage that costs some moments.

**Test.** `backup/gap_of_over_an_hour_raises_no_alert.py`.
