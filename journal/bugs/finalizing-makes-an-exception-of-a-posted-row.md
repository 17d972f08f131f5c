# Finalizing makes an exception of a posted row

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for rows without a step](rows-without-a-step-are-posted-twice-or-dropped.md).

**How it shows.** Before finalizing, one file posts a `partial` row, and the next has it again beside the final row. If that file is run again after finalizing, the part is `id_conflict`. No money moves unless a person takes it for another payment.

**Cause.** `follow_posted_parts` mends the bit for the final row only before finalizing, and never in the former digest.

**What was tried.** No fix yet, for lack of time. Mending the former digest in the same way would make every file with such parts wait for the archive, long after the upgrade.

**Test.** `testing/regressions/found/finalizing_makes_an_exception_of_a_posted_row.py`, which is expected to fail.
