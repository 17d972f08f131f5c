# `restore --at` named wrong slots after a leap

Severity: a wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** The clocks leapt a day ahead for one second. For any later time, the restore refused and named two slots. Both lacked every payment since the leap.

**Cause.** It named the leap and the clocks' return, and never looked for the slot in which the time really came.

**Fix.** It names the slot of each passing, up to eight.

**Test.** `a_refusal_names_each_leap_and_the_slot_in_which_the_time_really_came` in `admin/src/backup/continuous/times.rs`. It replaces `restore_at_a_time_names_a_wrong_slot_after_a_leap.py`.
