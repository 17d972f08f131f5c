# No command asked which voters a node reaches

Severity: false all-clear, then a stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's commands. Release 0.3 has it too.

**How it showed.** `voter replace` stopped a shard whose last replica did not reach one of the other voters. `status` and `wait` found nothing wrong with a replica that reached none, and a restart of its peer evicted it.

**Cause.** Voters were judged by each other alone. A node says that it lacks them only once it needs them and has no quorum.

**Fix.** A command can have a node dial every voter. `wait` ends only when each node and spare reaches all, and the table of `status` has a note. No voter is stopped that some node or spare needs for its quorum,
and nothing is drained while a replica that would stay has none.

**Tests.** `a_replica_that_misses_a_voter_is_shown` and `no_change_leaves_a_replica_without_most_of_the_voters`. The scripts are `membership/voter_replace_stops_a_shard_that_misses_another_voter.py` and `operating/status_hides_a_replica_that_reaches_no_voter.py`.

**Cost.** These commands take up to 1.5 s longer beside a silent voter. The call is new, so it is made only once the upgrade is finalized. `status --json` and the summary of a large cluster do not make it.
