# A doubt waited for a standby that was running

Severity: stall. Status: fixed.

**How it showed.** A campaign of the simulator found it, with seed 950100018 of `old-arbiter` at ffc4e730. A spare had taken a place. The machine of the arbiter, the other replica and the other spare then went back to before that.
The shard stayed stopped although every process ran and every link worked.

**Cause.** Only the new replica had the newest configuration, and it needed the standby's word. A standby speaks to the replicas that it knows of, and in a long doubt only witnesses asked standbys.

**Fix.** In a long doubt a replica asks the witnesses of the spares too.

**Test.** The scenario `rule-21-new-replica-asks-a-standby`. It replaces a test of that one seed, which any change to the protocol could make miss the case.

**Cost.** More heartbeats during a long doubt.
