# Two revoked nodes kept new clients out of a cluster that served

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of clients.

**How it showed.** With one replica of each of two shards revoked and still running, 24 of 30 commands ended as `unavailable` within milliseconds.

**Cause.** A client took lasting trouble with any two nodes for proof that it was set up wrongly itself.

**Fix.** It gives up early only when it has such trouble with every node that it may dial.

**Test.** `a_client_waits_for_a_sound_node_although_two_others_are_not_trusted`, and `testing/regressions/clients/two_untrusted_nodes_keep_new_clients_out.py`.

**Cost.** A client with a wrong certificate may wait out its ten seconds before it says so, if a node is down or the cluster is large.
