# A replica that nobody heard made itself the only member

Severity: stall. Status: fixed.

One replica had been away for `replace_after`, and a witness stood in. Then nothing that the other replica sent arrived any more, although it heard everybody and reached the arbiter. It began a short epoch of itself alone, to name a recruit.
The first replica came back, but could not go on without that member, and the shard stayed stopped for as long as the one fault lasted. The simulator's profile `lasting-faults` showed it.

**Cause.** A short epoch was allowed for any new recruit that the proposer heard, even one that could not hear the proposer and so could never copy from it.

**Fix.** The recruit must hear the replicas of that epoch.

**Test.** The scenario `mute-replica-makes-itself-the-only-member`.

**Cost.** None.
