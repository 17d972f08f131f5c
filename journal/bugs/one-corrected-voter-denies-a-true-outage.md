# One voter whose clock was set right denied a true outage

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the voters' denial of leaps](short-leap-of-every-wall-clock.md#members-that-all-started-during-the-leap).

**How it showed.** After an outage, one voter booted 25 s behind and was corrected, and another was down. The cold start then refused payments, where release 0.3 serves.

**Cause.** Half of the voters that were heard could deny a leap, and one of two is half.

**Fix.** It takes two, unless only one is heard.

**Tests.** `one_voter_denies_a_leap_only_if_no_other_is_heard`, and `time/one_corrected_voter_denies_a_true_outage.py`.

**Cost.** Members that all start in a leap follow it if, of three voters, one has restarted in it and another is not heard.
