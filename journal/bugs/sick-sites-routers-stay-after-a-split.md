# After a split, a sick site's routers kept their gateways

Severity: broken promise. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of splits.

**How it showed.** The parent left a site that lost a tenth of its packets, and the site's router served on.

**Cause.** A router withdrew only if every shard named a sick replica in its site. A child without a replica there names none.

**Fix.** It withdraws if some shard does, and no shard has a member replica there. The shard that says so has members elsewhere, whose routers therefore stay.

**Tests.** The scenario `sick-site-is-left-by-its-router-after-a-split`, and `splits/routers_of_a_sick_site_keep_gateways_after_a_split.py`.

**Cost.** None.
