# Running spares

A spare changes what a process is while it runs, so a name no longer says which shard a process has. We kept the names fixed, and made every tool ask.
The cost is a short search after a replacement. None of these choices was built both ways, so they rest on the reasons below and not on measurements.

## The problem

Until now `r1s0` was replica 1 of shard 0 for life. Its folder, its threads, its certificate, and every tool that looks for a shard relied on that.
With automatic replacement `spare0` may be that replica, and `r1s0` a witness of eight shards or a replica of another.

## The choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does a backup or a reader of the feed find a shard? | It asks the shard's home nodes, then its spares, then the rest of its pool. Every call names its shard. | Reading the arbiter would give those roles the cluster's hash key, and put the arbiter on their path. |
| Does the replacement take the lost node's name? | No. | It would need that node's key and addresses, and two machines would have one name when the old one returns. |
| When does a gateway dial a spare? | At once if nothing else serves it, and otherwise about every 10 s while it lacks a standby. | Like any node: thousands of gateways lose their standby in the very failover in which the spare becomes a witness, and every answer would wait behind their handshakes. |
| Where are a process's folders? | The home replica's stays where it was, and the others go under `members/`. | One layout for all would have moved every existing folder, and the paths in every procedure. |
| Whose threads does a witness use? | Its own, started when it first has work. Calls to the arbiter share four threads. | One thread for all logs would put each shard's sync behind the others'. |
| What if `init` is given no spare? | It refuses, unless `min_copies` is set. | Putting one on the arbiter's machine by default would choose the weakest placement silently. |
| When does a spare learn whether it has room? | As it starts. | By trying: a copy that runs out of disk or memory ends the process, and with it the witnesses that shards depend on. |

## Wrong guesses

- We sized a witness's log by its commands, and forgot that every write takes a page ([bugs.md](../bugs/early-bugs.md#a-witnesss-log-filled-before-its-replica-was-given-up)).
- A test assumed that a spare would replace the second lost replica too. The first one's machine had come back by then, and was recruited instead, as it may be.
- `bench` waited for all nodes to be members of one epoch, which no shard of several can have. So `pause`, `restart`, `wipe` and `replay` could not finish with more than one shard. It now looks at each shard.
