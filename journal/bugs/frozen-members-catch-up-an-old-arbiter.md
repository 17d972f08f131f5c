# Frozen members whose loss was accepted caught an old arbiter up

Severity: lost data. Status: fixed.

**How it showed.** [The model](../decisions/model-check.md) found it, and the simulator confirmed it. The members are frozen, the operator accepts their loss, and the shard answers without them. The arbiter comes back with a disk from
before that. They wake, and catch it up to their epoch.

**Cause.** A doubt ended at once if all members of the newest epoch were still open. An accepted loss ends an epoch without any of them.

**Fix.** That no longer holds if a member replica has been frozen since it last read an arbiter that was sure (Rule 21). Members that [run on](running-members-catch-up-an-old-arbiter.md) cannot tell, and that file has a case of frozen ones that is left too.

**Test.** The scenario `rule-21-frozen-members-whose-loss-was-accepted`.

**Cost.** After such a pause, a doubt needs as many processes as it would if the epoch were sealed.
