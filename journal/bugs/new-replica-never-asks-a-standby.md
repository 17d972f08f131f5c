# A doubt waited for a standby that was running

Severity: stall. Status: fixed.

**How it showed.** The simulator's seed 950100018 of `old-arbiter` at ffc4e730. A spare had taken a place. The machine of the arbiter, the other replica and the other spare then went back to before that.
The shard stayed stopped although every process ran and every link worked.

**Cause.** Only the new replica had the newest configuration, and it needed the standby's word. A standby speaks to the replicas that it knows of, and in a long doubt only witnesses asked standbys.

**Fix.** In a long doubt a replica asks the witnesses of the spares too.

**Test.** `a_new_replica_asks_a_standby_that_knows_nothing_of_it` runs that seed with the fix and without it. A scripted scenario was tried, and did not reach the case.

**Cost.** More heartbeats during a long doubt.
