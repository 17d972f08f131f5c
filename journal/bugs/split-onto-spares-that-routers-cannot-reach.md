# A split went onto spares that no router reached

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of splits.

**How it showed.** A firewall lay between the routers and the spares. The split succeeded, and half of the accounts got no decision from then on.

**Cause.** Routers dial the recruits in advance, but nothing asked whether any had got through.

**Fix.** In a cluster with routers, a recruit says that it is ready only while one has lately answered it. We do not wait for every router: one that is down
would hold up every split, and gateways have others.

**Tests.** The scenario `rule-23-routers-do-not-reach-the-recruits`, and `splits/split_onto_spares_that_routers_cannot_reach.py`.

**Cost.** None.
