# A rolling restart waits for ever on busy hosts

Severity: stall. Status: fixed. Date: 2027-01-08.

`clockwork restart` takes the next process only once the whole cluster has all its replicas. In [the run with a billion accounts](../runs/billion-accounts.md), the hosts took up to two cores from a machine.
Some replica or other was always kept out as slow, so the command made no progress for six minutes. Payments went on.

The rule that was missing: a process needs only those that do its work while it is away. A replica now waits for its own shard, and a router for the other routers. A spare stands in for any shard, so it still waits for all.
The test is `a_restart_waits_for_the_nodes_own_shard_and_no_other`.
