# A successor behind a wrong MTU kept the sound replica out

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook.

**How it showed.** After a hand-over to a spare whose machine lost long datagrams, the sound replica said that its own were lost, and was evicted. The shard stayed down beside two sound machines.

**Cause.** A node blames itself if most of its peers miss its padded heartbeats. A spare with a replica also has a witness of that shard, so the bad machine was two of the sound replica's three peers.
The bad replica, in turn, counted its own witness as a peer that hears it. The first guess was that nothing cleared the sound replica's doubt, but its log showed that it had become healthy, and then blamed itself again.

**Fix.** A node counts machines, and being heard on its own machine does not speak for it. The hand-over itself is now refused, as [the spare's path fails its trial](idle-paths-count-untried.md).

**Tests.** The scenario `black-hole-at-a-successor` fails with `BlameCountsEveryPeer` planted. `network/black_holed_successor_evicts_the_sound_replica.py` now begins the fault after the hand-over, and fails without the fix.

**Cost.** None. Two machines cannot tell whose fault it is, so the first epoch with a third may still keep the bad one, until its long datagrams are lost there too.
