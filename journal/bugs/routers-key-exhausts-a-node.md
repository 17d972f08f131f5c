# A router's key could fill a replica's memory, and raise its budgets

Severity: security. Status: fixed.

**How it showed.** A router that went on sending requests, and never said that a reply had arrived, kept its session, and the replica kept every reply. A replica also took `raise_budgets` from a router, which is for operators and lasts for good.

**Cause.** Only a silent router's session was closed, and the limit on requests ends with their replies. Roles were checked only by routers.

**Fix.** A replica closes a session whose unreceived replies are several times what an honest router can have, or on which a router sends that order.

**Test.** `protocol/src/node/tests/hostile_routers.rs`.

**Cost.** None.
