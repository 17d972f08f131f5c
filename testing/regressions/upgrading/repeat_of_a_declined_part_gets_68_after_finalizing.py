"""After finalizing, the repeat of a partial approval of nothing that was declined before it must get its first answer (ISO-2).

Steps: a cluster of release 0.3 (CLOCKWORK_0_3) is restarted with this release. A dong account has 200, and an 0200 with PARTIAL for 10.00 dollars
gets 51. The upgrade is finalized, and the message is repeated.
Expected: 51 again, and not 68.
--control: the upgrade is not finalized.
"""

import os
import sys
import time

from _operating import CONTROL, Ledger, verdict
from lib import Iso, give_up, key

c = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("CLOCKWORK_0_3 is not set")).up(0).whole()
c.bin = os.path.abspath(sys.argv[1])
for name in c.voters + c.nodes + c.spares:
    c.kill(name)
    c.start(name)
    c.whole()
c.start("edge0")
time.sleep(2)
c.call("PUT", "1", {"balance": 200, "currency": 704})
sale = {2: "1", 3: "000000", 4: f"{1000:012}", 6: f"{250_000:012}", 49: "840", 51: "704", 60: "PARTIAL", 62: key() + "P01"}
if Iso(c).ask("0200", sale)[39] != "51" or (not CONTROL and c.run("upgrade", "--finalize").returncode):
    give_up("the decline or the finalizing")
time.sleep(1)
codes = [Iso(c).ask("0200", sale)[39] for _ in range(3)]
verdict(codes == ["51"] * 3, f"the repeats got {codes}")
