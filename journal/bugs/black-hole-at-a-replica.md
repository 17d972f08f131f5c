# A wrong MTU at one replica evicted the healthy one

Severity: stall. Status: fixed.

**How it showed.** Long datagrams to one replica were dropped. Its peer was evicted, and nothing more was decided.

**Cause.** The peer padded its heartbeats, and so fell silent. The bad replica still heard its routers' short datagrams, and took them for proof that
it could be reached.

**Fix.** A member that misses another asks its routers for a padded datagram, and only that is proof. Its peer does not blame its own path while the
member has none.

**Test.** The scenarios `black-hole-at-a-replica` and `black-hole-at-a-replica-without-a-spare`.

**Cost.** A few long datagrams in each failover. If no router's long datagrams arrive anywhere, a failover waits 1.1 s. The routers' heartbeat has a
new field.
