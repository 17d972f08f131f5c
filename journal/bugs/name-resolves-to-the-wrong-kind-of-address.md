# A node stayed out because of how a name resolved

Severity: stall. Status: fixed. Date: 2027-01-10.

**Who found it.** A test of release 0.4 on real processes, with hosts that reach each other by IPv6 alone.

**How it showed.** A restarted node never served again, in two cases. Its peers' names had also got IPv4 addresses to which there was no route. Or its own host knew its name as `127.0.1.1`, as Debian's do.

**Cause.** Both ends took what a name resolves to here for what works between them. The caller always preferred IPv4, and the listener took the kind of its own name's address.

**Fix.** A caller prefers an address to which it has a route. A process with a host name listens for both kinds, as it already did while its name did not resolve.

**What is left.** An address with a route that drops everything is still preferred, as only a call would show that.

**Tests.** `outside/name_with_an_unroutable_ipv4_address_is_never_dialled_by_ipv6.py` and `outside/node_that_knows_its_name_as_loopback_is_deaf_to_ipv6.py`.

**Cost.** One `connect` of a UDP socket for each address that a lookup finds, on the lookup's own thread.
