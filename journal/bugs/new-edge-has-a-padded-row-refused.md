# A new edge has a padded row refused by a node of release 0.5

Severity: wrong refusal. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes. No release had it.

**How it showed.** While an upgraded edge sent to nodes of 0.5, a row with a padded reference was `invalid` and became an exception, even as the repeat of a posted row.

**Cause.** Such a row now carries [a second digest](padded-reference-of-0-4-is-posted-again.md), which only new routers and nodes take off. A gateway is not told its router's release.

**Fix.** If such a row is `invalid`, which moves nothing, the edge sends it again as 0.5 would. A finalized cluster calls the second form invalid whenever it does the first.
The clients and `clockwork event` do not send again, and record no exception. They are upgraded after the nodes and routers, as the changelog says.

**Test.** `clearing/new_edge_has_a_padded_row_refused_by_a_node_of_0_5.py`.

**Cost.** Such a row takes two requests beside an old router.
