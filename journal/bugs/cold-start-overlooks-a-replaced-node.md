# After a replacement, a cold start did not wait for the only standby

Severity: lost data. Status: fixed.

A spare had taken a replica's place, and that node stood by instead. One replica came back with an old disk and the other with an empty one. The shard went on from the old disk, although the standby was running and knew of later commits. The simulator showed it.

**Cause.** A cold start waited only to hear the spares of the cluster file, and a resting standby speaks only ten times a second.

**Fix.** It waits as long for the shard's own nodes that have lost their places.

**Test.** The scenario `rule-10-replaced-node-is-a-standby-too`.

**Cost.** A cold start takes 300 ms longer while such a node is away.
