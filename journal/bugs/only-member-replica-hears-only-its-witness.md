# The only member replica hears nobody but its witnesses

Severity: stall. Status: open.

**How it shows.** The simulator's seed 932000460 of `lasting-faults`, at 65147b3b and at d8cb59c0. One replica is the only member, beside witnesses. A partial cut leaves it those witnesses and the arbiter, but no router and no other replica.
Another replica has caught up and hears everybody, but no request is decided until the cut heals. That is within f, and breaks P22.

**Cause.** The members all hear each other, so none seals. The member replica does not hear the joiner, and a witness does not seal for one.

**What was tried.** No fix was built. A witness could seal when a replica that is ready has long gone unheard by the members' only replica, and no router answers that one. The plan would then have to prefer the joiner to the member.

**Test.** The scenario `only-member-replica-hears-only-its-witness`, which is expected to fail.
