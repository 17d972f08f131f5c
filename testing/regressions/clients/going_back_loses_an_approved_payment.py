"""A payment that the new release approves before finalizing is lost when the nodes go back to the previous one.

Steps: a cluster of release 0.5 with a spare. Upgrade every process, and do not finalize. A gateway sends an authorization of 100 whose merchant's name is there but empty, and an issuer a transfer and what only the new rules take. Then take
each node back to the old program in turn, with SIGTERM. With --together, kill both nodes and start them with it. Read the balance.
Expected (UP-2, FAULT-1): the request is invalid, or else its debit lasts.
Came, from 0.2: it is approved, with a balance of 900. The old program replays it as invalid, and the balance is 1000 again.
Control: the authorization has no merchant's name.
"""

import sys

from _common import *
from new_rules import try_new_rules

c = Cluster(OLD, 21000, spares=1, voters=3, crash_after=1000).up(edges=0)
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
for name in c.voters + c.spares + c.nodes:
    run_with(c, name, sys.argv[1]) or give_up(f"{name} did not come back")
outcome = Wire(c, "r0s0").one(65, new_id(), 1, 100, annotations("--control" not in sys.argv))[0]
try_new_rules(c, "r0s0")
expected = (900 if outcome == 1 else 1000) - try_transfer(c, "r0s0")
if "--together" in sys.argv:
    c.bin = OLD
    for name in c.nodes:
        c.kill(name)
    for name in c.nodes:
        c.start(name)
    stuck = None if c.wait(c.nodes, 20) else "the shard"
else:
    stuck = next((name for name in c.nodes if not run_with(c, name, OLD)), None)
for name in c.nodes:
    print(name, *[line for line in c.log(name).splitlines() if "ERROR" in line or "error" in line][:2])
read = json.loads(c.cli("balance", "--account", 1, "--json").stdout)
print(
    f"the payment got {OUT[outcome]}; back on 0.5, {f'{stuck} does not serve, and ' if stuck else ''}a read gets {read['outcome']} with the balance {read['balance']}, which should be {expected}"
)
sys.exit(0 if read["balance"] == expected and not stuck else 1)
