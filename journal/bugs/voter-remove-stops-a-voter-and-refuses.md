# `voter remove` stopped a voter, and then refused to remove it

Severity: needless outage of a voter. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook. Release 0.3 has it too.

**How it showed.** A cluster went from three replicas to two. The second `voter remove` after that stopped its voter, left it its seat, and said to add another.

**Cause.** The command checked the f of the cluster file. The records kept the higher one until a voter restarted, and so needed four seats.

**Fix.** A removal lowers f to that of the cluster file, in the record that drops the seat. It is a single act of the operator's, so two files cannot take turns.

**Tests.** `the_voters_of_a_removed_replica_set_can_be_removed_without_a_restart`, and `membership/voter_remove_stops_a_voter_and_then_refuses.py`. The voters' model has such a removal beside a swap and an old disk.

**Cost.** None.
