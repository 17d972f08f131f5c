# The test of a black hole for datagrams fails now and then

Severity: tests. Status: fixed. Date: 2027-01-09.

**Who found it.** CI, on f211d345, which had passed the same suite minutes before.

**How it showed.** `gateway_datagrams_black_holed` waited 60 s for a gateway to fall back to its stream, while the load was served. Forty more runs on a busy
host all passed.

**Cause.** The test took for granted that a gateway uses datagrams at the moment when the hole opens. If the host holds up the test's own relay, notes on the
stream overtake the datagrams. The gateways rightly count those as lost, and fall back. If the hole opens before their next probe, nobody is left to fall back.
With the relay held for 60 ms at that point, two runs of three failed with CI's message. The logs of CI's run are gone, so it is an inference that the same happened there.

**Fix.** The test was wrong. It now heals the path and opens the hole again, until it has seen a gateway fall back while the hole was open. It also demands
that every gateway leaves the path: over 300 writes to streams, fewer than 30 datagrams may be lost. The old test was content with one gateway.

**Tests.** With the same hold-up the successor passed three runs of three. With the fallback taken out of the client, it fails.

**Cost.** None.
