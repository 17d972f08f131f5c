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

## Wrong guesses

- We thought that a node which has drained could simply wait for its neighbours. The simulator's 57th storm had two processes drain while each had the last replica of one shard. Their other nodes stayed out, so both waited for ever. A drain that is held back for a second is now put off: all nodes serve again, and it begins anew when no shard needs one. Letting only the drained node return would have swapped the two processes' parts again and again.
- We meant to close the short way while a shard's memory for IDs is crowded, fearing that routers would miss the news. But "crowded" begins at half full, which is every busy cluster, and replicas push that news to idle sessions anyway.
- We meant to refuse to start two nodes whose folders have the same shard. A replaced node and its successor can rightly be in that state, and would never have started again.
- The mark that keeps older programs out of a folder was written only when the *process* learned a new version. A second node's folder would never have got one.
- Our first scenario paused one replica set 1.5 s after the other had come back from a power cut. A request then waited over 150 ms, with separate processes too, and after 4 s it did not. Gateways seem to need that long to find a standby again. The scenario now has the power cut last.

## What was checked

`cargo xtask sim --profile neighbours` runs storms and splits in which each replica set is one process, and a single core can stand still. Four scenarios have `neighbour` in their names. `clockwork chaos` has three on real processes under checked load: kills and pauses, drains and restarts, and splits.
