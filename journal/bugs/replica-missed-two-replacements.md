# A doubt waited for a replica that was running

Severity: stall. Status: fixed.

Both places had changed hands while one replica was cut off. The arbiter and the spare then went back together. The doubt needed the old replica's word, and the shard stayed stopped although every process ran and every link worked.
It did so too when only a witness had the newest configuration, and needed a standby's word. The simulator's profile `old-arbiter` showed both.

**Cause.** A replica speaks to those that have a place in its own configuration, and learns of later ones only from an arbiter that is sure. The two replicas had no such contact. A standby spoke only to replicas.

**Fix.** Once a doubt has lasted for `hung_after`, every replica and every witness that is awake speaks to all processes that may have a part, and standbys answer.

**Test.** The scenarios `rule-21-replica-missed-two-replacements` and `rule-21-only-a-witness-has-the-newest-epoch`.

**Cost.** More heartbeats during a long doubt.

A witness still did not ask a replaced home node that stands by, which was [fixed later](witness-in-a-doubt-asks-too-few.md).
