# A slow name server, or one lost name, stopped service

Severity: stall. Status: fixed. Date: 2027-01-09.

**Found by** independent tests of clients and of failures that other systems have reported.

**How it showed.** There were three forms.

- With a silent first name server, each lookup took 5 s. No process could connect to a voter again, so the next crash stopped its shard.
- While the name of one dead machine did not resolve, no new client, edge or paying command could start.
- On a network with only IPv6, a node whose own name did not resolve at its start listened on 0.0.0.0 for good.

**Cause.** Each user of a name looked it up anew, within its own deadline, and took a failure for an answer about more than that name.

**Fix.** `net::names` makes all lookups, each on its own thread, and keeps every name's last good address. Only a name's first lookup is waited for, and that is outside a call's deadline. A client starts once any name resolves.
A process whose own name does not resolve listens for both kinds of address.

**Rejected.** Longer deadlines would slow every failover. A process that waited for its own name might never get it, where names are published only for processes that listen.

**Test.** Those in `net/src/names.rs`, `a_client_starts_although_one_name_does_not_resolve`, `a_name_that_does_not_resolve_listens_for_both_kinds_of_address`, and in `testing/regressions/`: `outside/dead_first_name_server_stops_the_cluster.py`,
`clients/one_lost_host_name_keeps_every_new_client_out.py` and `outside/node_whose_ipv6_name_comes_late_never_rejoins.py`.

**Cost.** After a host has moved, its old address may be tried until the next lookup has ended. A misspelt host among good ones no longer stops a client from starting.

**What remains.** The library that reaches an S3 bucket makes its own lookups.
