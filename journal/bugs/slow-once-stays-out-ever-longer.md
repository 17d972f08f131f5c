# A replica that was slow once was kept out ever longer

Severity: stall. Status: fixed.

After one spell of a slow disk, three ordinary pauses kept a healthy replica out for 10, 20 and 40 s.

**Cause.** Every later eviction inherited the long wait of a slow replica, and doubled it.

**Fix.** A replica that has been a member for 1.5 s again has passed its trial, unless it is evicted for being slow.

**Tests.** The scenario `replica-that-was-slow-once`.

**Cost.** None.
