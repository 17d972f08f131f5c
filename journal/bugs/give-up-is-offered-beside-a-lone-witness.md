# `give-up` advised its flag for a shard with only a witness left

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A reading of [the fix for a cold start](give-up-is-offered-for-a-cold-start.md), which real processes then bore out.

**How it showed.** One replica was gone and the other was blank, while the witness ran. `recover give-up` advised its flag, although no epoch could come.

**Cause.** The command knew two of the three ways in which a shard waits for a replica.

**Fix.** It refuses the third too, and names `accept-loss`, unless a replica is catching up with the witness. That wait ends by itself.

**Tests.** `operating/give_up_is_offered_while_no_replica_reaches_the_witness.py`.

**Cost.** None.
