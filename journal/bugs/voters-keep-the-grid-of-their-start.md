# Voters refused a replica after the first `spares add`

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of membership, on real processes.

**How it showed.** A cluster got its first spare while it ran. After two hand-overs, a node had a place in another shard. When its peer died, the voters refused its swaps, and the shard stopped.

**Cause.** A voter's guard kept the grid of its start. In a grid without spares, no node may serve another shard.

**Fix.** The guard takes the grid from the thread that already follows the cluster file once a second. Ignoring the grid's spares was rejected, as it would widen a certificate's rights in clusters that have none. There is no cost.

**Test.** `testing/regressions/membership/voters_refuse_a_replica_after_the_first_spare_is_added.py`.
