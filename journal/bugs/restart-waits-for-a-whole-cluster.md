# A rolling restart waits for ever on busy hosts

Severity: stall. Status: open. Date: 2027-01-08.

`clockwork restart` takes the next process only once the whole cluster has all its replicas. In [the run with a billion accounts](../runs/billion-accounts.md), the hosts took up to two cores from a machine.
Some replica or other was always kept out as slow, so the command made no progress for six minutes. Payments went on.

The way round it is to stop each node with SIGTERM once its own shard is whole. The command should do the same. No fix has been tried, and there is no test yet.
