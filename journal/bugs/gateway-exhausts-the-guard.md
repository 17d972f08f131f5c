# A gateway's key could run the guards of etcd out of memory

Severity: security. Status: fixed.

**How it showed.** A gateway sent a member's guard 1 MB of small JSON objects on each of 32 connections, and the guard took 2.2 GiB. One key may have 128, at every member. A node that was revoked after it had
connected could do the same. Without its guards etcd is out of reach, and no shard can fail over.

**Cause.** The guard parsed a request before it looked at the caller's role and standing, and a tree of JSON can take eighty times as much as its text.

**Fix.** A holder that is no node, spare or operator of this cluster is refused right after the handshake. For the others the body is parsed only once the certificate has been checked again.

**Test.** `the_guard_refuses_a_gateway_before_it_reads_a_request`, and `security/gateway_exhausts_the_guard.py`.

**Cost.** None. The keys of nodes and operators can still do it, as they can stop the cluster in other ways.
