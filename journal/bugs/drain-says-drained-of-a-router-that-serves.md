# `drain` said "Drained" of a router that it had not reached

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the operator's manual.

**How it showed.** With the router's `admin` port closed to the operator, the command exited with 0, and the router served on. So did a spare that stood by.

**Cause.** Whatever the operator could not reach, and was no member, counted as down.

**Fix.** A process is judged as its peers see it. A replica's status names the routers that it has heard lately. Every command that drains refuses while some
replica still hears a process that does not answer. Refusing for any silent process was not taken, since a dead machine's router must be movable.

**Tests.** `a_process_that_only_the_operator_cannot_reach_is_not_called_drained`, and `manual/drain_says_drained_of_a_router_that_serves.py`.

**Cost.** Draining a process that has only just died waits up to 2 s. Replicas of 0.3 name no routers, and neither does one that the operator cannot reach.
