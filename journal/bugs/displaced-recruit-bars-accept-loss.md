# A recruit that had lost its place barred `accept-loss` for ever

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** Seed 957 of the simulator.

**How it showed.** After a power cut one member came back with an old disk, so the shard waited for an operator. `accept-loss` refused each time, as a spare had yet to fetch entries from the witness.

**Cause.** That spare had been a recruit until the replica returned. A node that has lost its place fetches nothing, but still testified that it could.

**Fix.** It no longer does.

**Tests.** That seed, in `a_campaign_with_spares_keeps_every_promise_and_reaches_their_probes`.

**Cost.** None.
