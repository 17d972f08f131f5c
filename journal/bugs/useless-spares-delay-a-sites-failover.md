# Useless spares delay the failover after a site's loss

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of a cluster in three sites, on real processes.

**How it showed.** With 16 shards, a spare in each site and 100 ms between sites, the shards failed over in waves. The last stopped for 34 and 39 round trips, where ten are promised. With only one spare it took 25, and eight shards took at most 13.

With three replicas, two of them in a site with six spares, the only useful spare was paused for 120 ms as another site was lost. About one time in six, that became a second of refusals.

**Cause.** Spares are chosen by counts that include those that cannot help. `turn` in `node/calls.rs` counts dead spares and those in the survivor's site, so the useful one is mostly out of turn, and answers three calls at a time. `is_unfit` in `membership/call_list.rs` looks only at the caller and the standby, so useless standbys fill the list and keep their places for a second.

**Proposed fix, untried.** Count only spares that the caller hears and that a plan could name, and judge each against all members that stay. A spare answers a sealed shard at once, up to the 16 that its pace carries.

**Tests.** `network/lost_site_fails_over_three_shards_at_a_time.py` and `network/useless_standbys_fill_the_call_list_after_a_sites_loss.py` are expected to fail.
