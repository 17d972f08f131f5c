# Should a machine's shards run in one process?

**Answer.** Yes, where they are of one replica set. Each node keeps its own core thread, ports, folder and certificate, and a router's I/O threads hand each parcel straight to the core of the node that serves its shard.
Decided on 2027-01-10, and it stands. One process for each node still works.

## The problem, and how we knew

One machine needs two shards for the peak. A gateway's message has requests for both, and its answer waits for the slower. Half of each message went to the other shard through the forwarder: it waited for a tick ahead of the slot's end, was encrypted, crossed loopback, and came back the same way.
Timing one request in 256 at every stage on `68c2bb2c` put 0.7 ms before the slot's close and 1.0 ms on the way back, at the median.

A trial without any fallback then compared the two ways on one running cluster, on 32 virtual cores with 20 million accounts, 2,000 gateways and 3 million a second. Each variant had 5 to 7 s, so differences under 1 ms at p99 or 0.4 cores are noise.

| The trial | p50 in ms | p99 (that of a typical second) | Cores |
| --- | --- | --- | --- |
| One process, parcels through the forwarder | 6.7 | 12.9 (12.5) | 11.0 |
| One process, parcels straight to their shard | 5.9 | 12.7 (11.9) | 10.0 |
| With the other steps toward the peak, through the forwarder | 6.8 | 15.3 (12.3) | 10.8 |
| With those, straight | 5.9 | 15.6 (9.8) | 10.0 |

## The options

| Option | Verdict |
| --- | --- |
| Do nothing | It costs a core and 0.8 ms. |
| One process, and nothing else changed | The trial's first row. The gain is in the parcels' way, and not in the process. |
| Shared memory between separate processes | Not built. It keeps failures apart, but a process could die in the middle of a queue, and each would have to distrust what the other wrote. |
| One router for all nodes of a process | Not built. Gateways' addresses and their order of homes would change with the way in which nodes are started. |
| One shard whose ledger has parts | It is a separate question, and changes rules. |
| A parcel goes to the neighbour's *forwarder* | Chosen. |

## What we built

**The neighbour treats the parcel as its own.** Its forwarder already knows what to do when its replica is evicted, drains or splits, so no rule about resending is new. Six bits of the ticket name the router that is owed the verdict.

**A notice with a beat decides the way.** Each core says once in a slot which shard it serves. A router stops using a neighbour whose beat is 6 ms old. Without that, one core that hung would swallow a share of every router's requests for ever. The parcels that it already has wait for it, or for the gateways' retries.

**A process drains as a whole.** A node's threads, locks and ports end only with its process. So `drain r0s1` drains its neighbours too, and the process executes itself again without `r0s1`. The command thus leaves the same nodes running as it always did, and `move` needed no change. Ending all of them would have left healthy shards without a replica until a person noticed.

**Two members of a shard never share a process,** by a rule that we had: the protocol names no witness and no recruit on a machine that has a member. Neighbours report one machine, also on loopback. Spares, and so the replicas of a split's child, always have processes of their own. The simulator checks every configuration for this.

**Not before finalizing.** Going back to release 0.4 executes that program with the same arguments, and it runs one node.

The price is that one node's panic, full disk or differing replay ends its neighbours too. Their shards go on with witnesses, as after the loss of the machine.

## What it gains by itself

These runs are of one program, close to `aca33eb9`, in which an answer still waits for two commits. They took turns on 32 virtual EPYC cores with one disk, and every check was clean. "Apart" adds `--process-per-node`.

    clockwork bench --rate 3000000 --seconds 12 --accounts 20M

| At the peak | p50 in ms | p99 | Servers' cores | Seconds stolen | Mean wait for the slot, and whole time inside, in ms |
| --- | --- | --- | --- | --- | --- |
| Apart | 7.77 | 13.70 | 10.45 | 2.11 | 0.53, 4.88 |
| Apart | 7.77 | 12.78 | 10.71 | 1.37 | 0.50, 4.78 |
| Apart | 8.65 | 17.69 | 11.68 | 1.52 | 0.58, 5.57 |
| Together | 7.21 | 12.91 | 10.25 | 0.73 | 0.31, 4.18 |
| Together | 7.83 | 16.19 | 10.81 | 4.75 | 0.32, 4.89 |
| Together | 10.22 | 2,427,048 refused | 10.97 | 12.66 | 0.37, 19.97 |

The wait for the slot fell by 0.2 ms in every run. The quietest pair differs by 0.6 ms at the median and by 0.2 to 0.5 cores, which is less than the trial's core. These runs show no gain at p99.
The last run lost a whole core to its host, and its ledgers and syncs stalled for 50 to 100 ms. No run apart met such a host, so we cannot say whether one would have fared better.

    clockwork bench --shards 16 --rate 100k --seconds 5 --accounts 200k --gateways 200 \
        --set log_bytes=64MiB --set id_memory=64MiB --set account_memory=32MiB

| Sixteen quiet shards | p50 in ms | p99 | Servers' cores | Seconds stolen |
| --- | --- | --- | --- | --- |
| Apart | 14.75, 13.96, 18.87 | 33.6, 29.8, 43.0 | 20.8, 21.2, 19.7 | 2.5, 1.6, 12.3 |
| Together | 8.09, 8.29, 8.09, 8.72 | 13.6, 14.2, 12.9, 14.6 | 18.0, 18.2, 18.3, 18.2 | 0.6, 1.4, 0.4, 1.4 |
| Together, on a busier host | 10.75, 10.49 | 21.8, 20.1 | 17.4, 17.9 | 14.9, 9.3 |

## Quiet shards are still costly

Sixteen shards at 100,000 a second should take 2.5 cores, and take 18. Their 32 logs wait 3.5 ms for a sync. A profile of a test build, with its folders in memory, had 70% in the core threads, and none of our functions above 1%. The cost is that of each slot, and not of the requests.

We tried the spares' [pace](witness-pace.md) for this. With more than two neighbours, a replica asked for a pace of up to four while a beat's requests fitted one page of the log. In one pair of runs of test builds, on a loaded machine, that took the servers from 12.6 to 9.6 cores, and the median from 9.8 to 10.3 ms.
It is not in the product. It makes a quiet shard four times as slow to notice a crash, every core and I/O thread still wakes in every slot, and it has not been timed on a real disk. Shards of one process do not yet share datagrams or syncs.

## Wrong guesses

- We thought that a node which has drained could simply wait for its neighbours. The simulator's 57th storm had two processes drain while each had the last replica of one shard. Their other nodes stayed out, so both waited for ever. A drain that is held back for a second is now put off: all nodes serve again, and it begins anew when no shard needs one. Letting only the drained node return would have swapped the two processes' parts again and again.
- We meant to close the short way while a shard's memory for IDs is crowded, fearing that routers would miss the news. But "crowded" begins at half full, which is every busy cluster, and replicas push that news to idle sessions anyway.
- We meant to refuse to start two nodes whose folders have the same shard. A replaced node and its successor can rightly be in that state, and would never have started again.
- The mark that keeps older programs out of a folder was written only when the *process* learned a new version. A second node's folder would never have got one.
- Our first scenario paused one replica set 1.5 s after the other had come back from a power cut. A request then waited over 150 ms, with separate processes too, and after 4 s it did not. Gateways seem to need that long to find a standby again. The scenario now has the power cut last.

## What was checked

`cargo xtask sim --profile neighbours` runs storms and splits in which each replica set is one process, and a single core can stand still. Its first 300 seeds passed, with that trial of a pace built in. Four scenarios have `neighbour` in their names. `clockwork chaos` has three on real processes under checked load: kills and pauses, drains and restarts, and splits.
