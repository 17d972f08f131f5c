"""Before finalizing, a partial approval of nothing is declined, and the network's advice for it is never lost unseen (ISO-3, ISO-6).

Steps: this release's edge serves nodes of release 0.3 (CLOCKWORK_0_3), and then this release's. Each time, a dong account has 200, an 0200 and
an 0100 with PARTIAL ask for 10.00 dollars, and their advices follow. Another account has enough for 4.00 dollars.
Expected: 51 with nothing taken, and then 94, which is an exception. The other account gets 10.
"""

import os
import sys

from _operating import Ledger, verdict
from lib import Iso, give_up, key

c, seen = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("CLOCKWORK_0_3 is not set")).up(0).whole(), []
c.bin = os.path.abspath(sys.argv[1])
c.start("edge0")
for poor, restarted in (1, ["arbiter0"]), (3, c.nodes + c.spares):
    for name in restarted:
        c.kill(name)
        c.start(name)
        c.whole()
    for account, funds in (poor, 200), (poor + 1, 100_000):
        c.call("PUT", str(account), {"balance": funds, "currency": 704})
    for request, advice, step in ("0100", "0120", "A01"), ("0200", "0220", "P01"):
        sale = {2: str(poor), 3: "000000", 4: f"{1000:012}", 6: f"{250_000:012}", 49: "840", 51: "704", 62: key() + step}
        codes = [Iso(c).ask(request, sale | {60: "PARTIAL"})[39] for _ in range(2)]
        seen.append((*codes, c.call("GET", str(poor))["statement"]["available"], Iso(c).ask(advice, sale)[39]))
    seen.append(Iso(c).ask("0200", sale | {2: str(poor + 1), 60: "PARTIAL"})[39])
verdict(seen == ([("51", "51", "200", "94")] * 2 + ["10"]) * 2, f"the codes and balances are {seen}")
