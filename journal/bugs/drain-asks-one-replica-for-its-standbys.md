# `drain` asked only one replica for its standbys

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the trials of idle paths](idle-paths-count-untried.md).

**How it showed.** Of three replicas, the second lost its long datagrams to the only spare that ran. `drain` of the third exited 0, and no payment was decided until that one was back.

**Cause.** `weigh` took the standbys of the first replica that stays, but a witness needs a path to each.

**Fix.** It takes those that all the staying replicas have in common, as `status` already did.

**Tests.** `operating/drain_asks_only_the_first_replica_for_its_standbys.py`.

**Cost.** None.
