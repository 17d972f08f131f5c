# A drain is refused for voters that have lost their seats

Severity: wrong refusal. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the commands' shared check. Release 0.3 passes the script.

**How it showed.** Four of seven voters had died in turn, and had been dropped. `drain` refused for want of a quorum, although the shard could fail over.

**Cause.** `protocol::change` compared the unreached voters with those of the cluster file, and not with those that the records still name.
By reading, the same mistake let `voter replace` take the last voter of a replica's quorum, as that replica seemed to have none to lose.

**Fix.** Both count a process's quorum among the voters that have a seat now.

**Tests.** `operating/drain_counts_voters_that_have_lost_their_seats.py`, and `voters_that_have_lost_their_seats_count_toward_no_quorum`.

**Cost.** `drain` asks every voter for its seats if a replica misses one. To stop a sound voter still takes a majority of the cluster file's, so dead ones are replaced first.
