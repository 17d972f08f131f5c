# The only member replica stayed although it got only short datagrams from its routers

Severity: stall. Status: fixed.

**How it showed.** A tester of [the fix for a replica that is cut off](only-member-replica-hears-only-its-witness.md) found it on real processes, in three runs of three. The only member replica did not hear the other replica, and lost the routers'
datagrams of over 1,200 bytes. Nothing was decided for as long as that lasted.

**Cause.** Any datagram from a router showed that it was not cut off.

**Fix.** A replica that only a witness links to another asks its routers for padded datagrams, and goes by those.

**What failed.** At first only the member did so. When long datagrams reached neither replica, the joiner always seemed the better one, and the two took turns five times a second. A tester of the fix found that.

**Tests.** The scenarios `only-member-replica-misses-long-datagrams` and `only-member-replica-and-its-peer-miss-long-datagrams`.

**Cost.** In that state each router sends it a padded datagram about four times a second.
