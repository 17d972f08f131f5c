# What identifies a process once the number of shards can change?

**Answer.** Its name, and a number that is fixed for the cluster's life. A node's number is still `replica * shards + shard`, but `shards` there is the number that the cluster *began* with, which the cluster's record keeps apart from the shards that it has now.
Decided on 2027-01-08, and it stands. No split exists yet, so nothing has tried it.

## The problem

A split adds a shard to a running cluster. If numbers followed the count of shards, `r1s0` would change its number at each split, in every session, key and folder.

## Options

| Option | Why, or why not |
| --- | --- |
| Number a node by its name alone, as `shard * 8 + replica` | This was our plan, until we read the client. Version 1 of the gateway protocol documents the number, a welcome carries its low byte, and our own client hangs up if that differs. Every gateway of a cluster with several shards would have to change at the upgrade, for no gain of its own. A set of processes would also grow from 200 to 584 bytes. |
| That number inside, and the old one toward gateways | It keeps gateways working, but the old number must then be frozen at the first split all the same. Each process would have two. |
| A number for each process in the cluster file | It is one more thing to get wrong, and the migration would only write the old formula into it. |
| **Freeze the formula** | A split moves half of a shard onto spares, whose numbers never depended on the shards. So no process that exists changes, and no new one needs a number of this kind. |

## What was changed

- The cluster's record at the voters has `first_shards` beside the list of shards.
- A data folder names its process as `r1s0` or `spare0`, where it had the number. Certificates always did.
- A configuration names its members by one byte that is relative to its shard, which never depended on the count.

## What a split must still do

`Grid::shards` is today both the count that numbers the nodes and the count that accounts are hashed to. A split must leave the first alone, and take the second from the cluster's record. It must also lift the limit of 64 spares,
for which each record needs a map from its one-byte IDs to processes.
