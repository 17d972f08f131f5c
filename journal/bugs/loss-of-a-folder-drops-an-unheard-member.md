# Giving up one folder released a healthy replica's copy too

Severity: too few copies. Status: fixed. Date: 2027-01-09.

**Who found it.** Seed 792 of the simulator, at 29b0a078.

**How it showed.** All three replicas of a shard had restarted, and `r1s1` was on a refilled folder. The operator gave that folder up, and all three answered the command. The next epoch had `r0s1` and `r1s1`.
The healthy `r2s1` was neither a member nor retired, so an answered slot had fewer copies than promised.

**Cause.** `r2s1` had restarted 45 ms before the command. Its peers still went by its earlier life, and then heard nothing of it for a moment. A [cold start that does without a folder](empty-folder-lets-a-cold-start-go-on.md) keeps the other copies,
but it needs every member's report. Without one, the plan made a full loss of the same consent, which releases every copy outside the new members. The consent named how much of the log may go, but not whether any member may.

**Fix.** The consent says whether every member answered the operator. If so, the plan waits for each of them. If one is then gone for good, the operator runs the command again, and is shown that it is silent.

The same mistake had a second form. If the folder turned up between the consent and the next epoch, the plan made a full loss although nothing was missing. That is now an ordinary cold start too, and is still recorded as a risk.

**Rejected.** Waiting whenever one member is blank and another silent, which needs no word from the operator. A shard that has lost one disk and one machine could then never go on.

**Tests.** The scenarios `rule-10-loss-of-a-folder-drops-no-other-member` and `rule-10-loss-is-accepted-again-without-a-member`, which failed before the fix.
`the_leave_to_do_without_a_folder_is_none_to_do_without_a_member` and `a_folder_that_turns_up_after_the_operators_leave_costs_no_other_copy` test the plan. Seed 792 passes at 29b0a078 with the fix added.

**Cost.** A blank member that answers the operator, but that the other replicas cannot hear, now keeps its shard waiting until it is heard, or is stopped and the command is run again.
The command's message to the nodes has one more field. It is never stored and only narrows the consent, so it is sent before finalizing too. Release 0.3 skips it, and its command does not send it.
