# A shard waited for ever for the word of a replica that was there

Severity: stall. Status: fixed.

In the layout of three machines, a replica was paused until the spare had its place. The machine of the arbiter and that spare then restarted, and the replica woke. Every process ran, but the arbiter stayed in doubt and the shard refused requests. A random script in the simulator showed it.

**Cause.** A process without a place vouched only through its witness. This one had none yet, and could not learn that it needed one from an arbiter in doubt.

**Fix.** A replica's report says whether its process has a witness of the shard. If it has none, the replica speaks for the whole process.

**Test.** The scenario `rule-21-replica-that-missed-its-replacement-vouches`.
