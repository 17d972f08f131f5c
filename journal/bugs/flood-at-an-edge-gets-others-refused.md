# A flood at an edge gets some of the other callers' requests refused

Severity: wrong refusal. Status: open. Date: 2027-01-09.

**Who found it.** A run of the regression scripts on a busy machine.

**How it showed.** Beside one holder's flood, up to 3% of two modest holders' requests were `overloaded`, which breaks P36. On a machine with far more work than cores it was 11 of 122, some of them ten seconds into the flood.

**Cause.** By reading, a router's quota takes a whole edge for one gateway, and refuses whichever of its requests come next. The edge holds a flooder back only after a modest holder has suffered.
It then allows a fixed cost of 4,096 in flight (`edge/src/share.rs`), which can be more than a slow shard's quota.

**Fix.** None has been tried. The edge's limit would have to follow the router's quota, or the router would have to divide that quota among the edge's callers.

**Tests.** `security/one_caller_starves_an_edge.py` allows 5%, and so fails only on a busy machine.

**Cost.** None.
