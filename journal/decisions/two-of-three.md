# Losing two of three replicas at once

On separate machines this cost 851 ms, against a target of 250. Gateways that had lost both home and standby had to search.
With a connection to every replica it was 339 ms. That run's time line shows no answer at all for well over 100 ms, so
the rest was not the gateways' alone. Reading the code found three more waits:

1. **Gateways tried the dead one after the other.** A third of them spent 60 ms on their home and 60 more on their first
   standby. Now, when the active node has missed a ping (30 ms), a gateway with several standbys pings them all, and gives
   them only the 30 ms that the active one has left. With two replicas there is nothing to choose, and no packet is added.
2. **A minority waited 50 ms for a majority that was gone.** The wait was 25 slots, and `init` had doubled the slot. It has to
   cover a slow seal, which does not depend on the slot, so it is now 25 ms (and at least 10 slots).
3. **The survivors had a third of the frames.** `frame_bytes` is for one lane, sized so that all lanes together carry six
   times the peak. A third of the lanes drained the backlog at twice the peak. Lanes now share the whole among those that are
   members, so the bound on an entry, and on what flows into a shard, is what it always was.

## Measured

`bench --scenario freeze --replicas 3 --replicas-lost 2` on 3 × 2 nodes of one **busy** machine: 200 gateways, 150,000 a second,
data in memory, and the timing that `init` writes for a large grid (slots of 2 ms, `crash_after` 70 ms). Frames of 9 KiB
gave about the same room over the rate as there. The versions ran in turn, and every check was clean.

| | Longest wait, three runs |
| --- | --- |
| Before | 210, 164, 199 ms |
| A connection to every replica | 179, 165, 158 ms (and 162 in a first trial) |
| And standbys tested together | 158, 147, 144 ms |
| And 2 and 3, which were not measured apart | **107, 108, 107 ms** |

Loopback hides most of the search: with two shards there are few dead nodes to try, and a handshake is quick. What is left is
70 ms of silence, the minority's 25, and 12 for the arbiter and the backlog.

Only reasoned about: pinging standbys all the time would find the dead no sooner, and costs packets for ever. Repeating requests
on all standbys at once doubles the backlog in the common case, that only one replica is lost. With no head start at all,
a replica that is cut off would often evict the two that are healthy.
