# A replica without its witness and the arbiter stopped the shard

Severity: stall. Status: fixed.

The only member replica lost its links to its witness and to the arbiter. The witness sealed. The retired replica had caught up, and could have gone on from that seal, but the shard stayed stopped for as long as the one fault lasted.
The simulator's profile `lasting-faults` showed it.

**Cause.** A joiner leaves the next epoch to any member replica that it hears, unless that has sealed and cannot propose. This one could not ask the arbiter, and heard of no seal, so it stayed open.

**Fix.** A joiner does not wait for an open member that hears none of the members that have sealed.

**Test.** The scenario `survivor-never-hears-of-the-seal`.

**Cost.** None. The joiner's plan still gives that member `hung_after` to seal.
