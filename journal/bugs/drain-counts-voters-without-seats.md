# A drain is refused for voters that have lost their seats

Severity: wrong refusal. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of the commands' shared check. Release 0.3 passes the script.

**How it showed.** Four of seven voters had died in turn, and had been dropped. `drain` refused for want of a quorum, although the shard could fail over.

**Cause.** By reading, `protocol::change` compares the unreached voters with those of the cluster file, and not with those that the records still name.

**Fix.** None has been tried. The check stays, as the commands could stop payments without it.

**Tests.** `found/drain_counts_voters_that_have_lost_their_seats.py` is expected to fail.

**Cost.** None.
