# `restart` waited for the standby that it was meant to cure

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the trials of idle paths](idle-paths-count-untried.md), which had caused it.

**How it showed.** The path to the only spare lost long datagrams. The runbook's cure is a lower `mtu` and a restart, but `restart` waited for a standby for ever, and gave no way out. An upgrade stopped after its first node, although that one had come back.

**Cause.** Having a standby was part of being whole, which `restart` waits for before and after each node.

**Fix.** `restart` gives the standbys 20 s, and then leaves it to the check that every drain gets. That refuses a replica only if its peer would have too few copies, and says so.

That was not enough. The replicas still sent the restarted spare long datagrams, so the first replica's restart was refused, as payments would have stopped. We had the runbook restart it through its supervisor, and changed the script to match.
An independent test of that fix found the script weaker, and showed that under load the second replica then stayed draining for good.

So a replica whose trial has failed now takes the length of the standby's own padding. Only the replica does, as a length that two ends copy from each other could never grow again. Our first version forgot the failure when the spare restarted, and so came too late for the test under load.

**What is left.** The `restart` of release 0.3 waits for a standby, so going back beside such a path takes the supervisor. So does a replica whose own path is the bad one, as in 0.3. The simulator gives all processes one MTU, so it never takes a shorter length.

**Tests.** `network/restart_cannot_cure_a_wrong_mtu.py` has its first demands again, but for going back with the old command. `network/mtu_cure_leaves_a_loaded_replica_draining.py` has the load.

**Cost.** Beside a shard without a standby, each node's restart waits for up to 40 s.
