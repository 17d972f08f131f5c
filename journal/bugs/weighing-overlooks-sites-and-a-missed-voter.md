# The joined check overlooked sites, and a voter that only the operator missed

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [that check](commands-weigh-changes-apart.md).

**How it showed.** Beside a dead voter, `voter remove` took a sound one that did not answer the operator, and the next failure stopped the shard. `drain` began to drain a witness whose only standby was in the replica's site, and could not end.

**Cause.** The check let a voter go that was not known to be named, which was meant for one that is joining. And it had a count of machines of its own, beside the nodes' count of copies.

**Fix.** That exception is gone, and it uses the nodes' `Place::copies`.

**Tests.** `beside_a_dead_voter_one_that_only_the_operator_misses_is_not_removed` and `a_witness_may_leave_only_for_a_standby_apart_from_the_replica`. The scripts are
`membership/voter_remove_takes_a_sound_voter_that_the_operator_misses.py` and `operating/drain_counts_a_standby_in_the_replicas_own_site.py`.

**Cost.** Beside a dead voter, one that is stuck joining must be stopped before it can be removed.
