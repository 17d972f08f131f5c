# Adding the first routers shut gateways out until those ran

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the operator's manual.

**How it showed.** Once the cluster file named a router, a new gateway was refused as `unavailable`, and a running edge no longer failed over, although both
nodes served.

**Cause.** The nodes stopped being entry points when the file changed, and not when a router ran.

**Fix.** A gateway that follows the cluster file also knows the nodes' addresses. If no router has served it yet, and none can be reached, it uses the nodes,
and goes on dialling its two routers. Once a router has served it, it never goes back, since the nodes of a large cluster could not bear every gateway when the
routers stumble.

Turning the runbook's steps round would not have been enough, as hosts may get the file in any order.

The first fix counted only routers that were down. An independent test of it started them before the nodes had the file, so that they greeted but did not serve. Those count
too, as `clients/first_router_that_does_not_serve_shuts_gateways_out.py` shows.

**Tests.** `nodes_take_a_gateway_until_the_first_router_has_served_it_and_never_afterward`, `a_new_gateway_pays_while_the_first_routers_have_yet_to_be_started`,
and `manual/first_routers_shut_out_gateways_until_they_run.py`.

**Cost.** A gateway that starts while every router is down now uses the nodes too. Where the routers' hosts drop packets, it first waits 2 s for them.
