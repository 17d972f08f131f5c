# The restart of an idle spare waited for the whole cluster

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of [the earlier fix](restart-waits-for-a-whole-cluster.md) named it, and an independent test of the known limits staged it.

**How it showed.** While one replica was kept out, `restart` of a spare gave up, although another spare was that shard's witness.

**Cause.** A spare waited for every shard, since it may stand in for any.

**Fix.** It waits for the idle spares, and for those shards that list it or are short of members.

**Tests.** `an_idle_spare_restarts_while_another_stands_in_for_a_replica`, and `known/restart_of_a_spare_waits_for_ever.py`.

**Cost.** None.
