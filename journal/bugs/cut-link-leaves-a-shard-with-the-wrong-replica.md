# A cut link left a shard with a replica that could not serve it

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A review of the design, and an independent test of earlier leads, both on real processes.

**How it showed.** In both cases the link between the replicas was cut, and each still reached the witness.

- The member then lost the voters, and with them its lease. The other replica had the whole log and every voter, but never took over.
- Between two sites, some shards failed over to each side. An edge in either site got no decision for the other side's accounts.

**Cause.** The witness counted a successor only if it heard every member, the one to be replaced included. And the two sides raced for each shard alone.

**Fix.** A successor need only hear those that stay. Between sites, all shards prefer the same one, by the hash of its name. The other side waits 550 ms before it proposes, but only while the witness still hears its rival.
If it has the shard all the same, as when the preferred replica was away at the cut, the witness ends that epoch. A replica that lacks the routers, the voters or a sound path is never preferred.

**Rejected.** Passing requests through the third site. That would serve both sides' gateways, but it is a new route for every request, and that site may have only a witness.

**Tests.** The scenarios `only-replica-loses-its-lease` and `link-between-two-sites-is-cut`. In `testing/regressions`: `review/replica_without_a_lease_keeps_its_shard.py` and `leads/gateway_in_a_site_loses_shards_when_one_link_is_cut.py`.

**Cost.** None when a site is lost, as the witness then misses it too. If the preferred site is heard by the witness but cannot take over, the failover takes 550 ms longer. Gateways that reach only the other site get no decisions, as if their site were lost.
