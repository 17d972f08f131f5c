"""After finalizing, the repeat of a partial approval of nothing that was declined before it must get its first answer (ISO-2).

Steps: a cluster of release 0.3 is restarted with 0.4. A dong account has 200, and an 0200 with PARTIAL for 10.00 dollars
gets 51. The cluster is migrated and finalized, and the message is repeated.
Expected: 51 again, and not 68.
"""

import time

from _operating import Ledger, verdict
from lib import Iso, give_up, key
from stored import migrate, old_program, stored


def recipe(old):
    old.up(0).whole().kill_all()
    old.bin = old_program("0.4")
    old.up().whole().call("PUT", "1", {"balance": 200, "currency": 704})
    sale = {2: "1", 3: "000000", 4: f"{1000:012}", 6: f"{250_000:012}", 49: "840", 51: "704", 60: "PARTIAL", 62: key() + "P01"}
    return sale if Iso(old).ask("0200", sale)[39] == "51" else give_up("the decline")


c, sale = stored("0.3", recipe, Ledger)
migrate(c).up().whole().run("upgrade", "--finalize", check=True)
time.sleep(1)
codes = [Iso(c).ask("0200", sale)[39] for _ in range(3)]
verdict(codes == ["51"] * 3, f"the repeats got {codes}")
