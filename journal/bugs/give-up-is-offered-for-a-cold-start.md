# The runbook offered `give-up` for a wait that only `accept-loss` ends

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook.

**How it showed.** All replicas lost power, and one machine was gone. The steps for moving its node led to `recover give-up`, which failed after 30 s and named no other way.

**Cause.** A disk is given up by a change of epoch, and [a cold start that misses a member](destroyed-replica-and-a-restart.md) makes none. Neither the page nor the command told the two waits apart.

**Fix.** The command refuses such a shard at once, with or without its flag, and names `accept-loss`. So does the page.

**Tests.** `giving_up_a_member_that_a_cold_start_waits_for_points_to_the_loss`, and `operating/runbook_gives_up_a_disk_that_only_accept_loss_can.py`.

**Cost.** None.
