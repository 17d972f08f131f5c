# The simulator's operator gave up a member that was only restarting

Severity: a wrong check. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seed 77000233 at 8a37d734.

**How it showed.** After an accepted loss an answered slot had too few copies, as in seed 792. No answer was lost.

**Cause.** The operator is meant to give up only the lost folders of members that run, and so the checks excuse nothing. But it went by a status from before a sound member had stopped for an upgrade, 20 ms earlier.
That member did not answer, so the consent gave it up too. The real command names such a member as silent before it asks for the flag.

**Fix.** That operator waits until every member runs. No check is changed, and the profile `accept-loss` still gives up members that are gone.

**Tests.** The seed passes with this change. That took consents during a restart out of the random runs, so the scenario `loss-is-accepted-while-a-member-restarts` gives them, and excuses no answer.

**Cost.** None.
