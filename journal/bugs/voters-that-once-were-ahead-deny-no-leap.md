# Voters that had once been ahead denied no leap

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the voters' denial of leaps](short-leap-of-every-wall-clock.md#members-that-all-started-during-the-leap).

**How it showed.** Two voters restarted during a leap of eight days, which then ended. In a second leap all members restarted, and spent held money although the voters ran on.

**Cause.** A count does not go back with its wall clock, so that the end of a step back is no leap. One that began ahead thus stayed ahead for life. The model excused such voters for life too.

**Fix.** A voter counts afresh once its wall clock is before the start of its count, or has been far behind the count for 5 minutes. The model excuses a voter only until the clocks are right.

**Tests.** `a_voter_that_started_ahead_and_was_set_right_denies_the_next_leap`, and `time/voters_that_once_were_ahead_deny_no_leap.py`.

**Cost.** If most voters' clocks go back that far and are then set right, a cold start within 5 minutes waits, unless the log shows that they were behind.
