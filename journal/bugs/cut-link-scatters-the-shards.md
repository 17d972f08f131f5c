# A cut link scatters the shards over both sites

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of a cluster in three sites, on real processes.

**How it showed.** In the layout `copies-share-site`, the link between east and west was cut. Some shards went on in east and the rest in west. Each site's edge was refused on the other's shards, while `status` said that all served.

**Cause.** The rules that pick one site, `loses_tie` and `has_better_replica` in `membership/failure_detector.rs`, need a witness that hears both sides. This layout has none, so each shard races by itself.

**Proposed fix, untried.** The site that loses the tie waits whenever a voter still hears the other.

**Tests.** `network/cut_link_scatters_the_shards_over_both_sites.py` is expected to fail.
