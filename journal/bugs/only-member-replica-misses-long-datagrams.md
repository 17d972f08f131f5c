# The only member replica stayed although it got only short datagrams from its routers

Severity: stall. Status: fixed.

**How it showed.** A tester of [the fix for a replica that is cut off](only-member-replica-hears-only-its-witness.md) found it on real processes, in three runs of three. The only member replica did not hear the other replica, and lost the routers'
datagrams of over 1,200 bytes. Nothing was decided for as long as that lasted.

**Cause.** Any datagram from a router showed that it was not cut off.

**Fix.** A member that only a witness links to another replica asks its routers for padded datagrams, and goes by those.

**Test.** The scenario `only-member-replica-misses-long-datagrams`.

**Cost.** In that state each router sends it a padded datagram about four times a second.
