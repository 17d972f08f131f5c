# A replica that the first epoch left out was not counted

Severity: lost data. Status: fixed.

The simulator found a new shard of three replicas whose first epoch had two, as the third was cut off one way. A witness stood in and moved its base, so acknowledged state was on two machines.

**Cause.** Only a former member was retired, and a new shard has none. With no retired replica, a witness keeps nothing.

**Fix.** The first epoch retires every replica that it leaves out.

**Tests.** The scenario `first-epoch-leaves-out-a-replica`.

**Cost.** None.
