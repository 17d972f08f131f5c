"""`exceptions --json` aborts for as long as the open exceptions of one currency and reason sum to 2^64 or more (ISO-6, STAT-3).

Steps: three advices of 2^63 - 1, which any gateway may send, and an ordinary one name an account that does not exist. List the exceptions.
Expected: all four are listed.
Came: the command panics and prints nothing, so whatever reads the list misses the ordinary one too.
"""

import json

from lib import give_up, key
from small_ledger import CALM, Ledger, need, verdict

c = Ledger(archive=True, **CALM).books()
for amount in [700] + [2**63 - 1] * 3:
    advice = {"step": "P01", "class": "advice", "amount": str(amount), "currency": 978}
    if (answer := c.call("POST", f"9/purchases/{key()}/events", advice))["outcome"] != "no_account":
        give_up(f"an advice got {answer}")
need("the table does not have all four", lambda: "4 open" in c.cli("exceptions").stdout)
run = c.cli("exceptions", "--json")
listed = json.loads(run.stdout)["open"] if run.returncode == 0 else 0
verdict(listed == 4, f"`exceptions --json` exits with {run.returncode}, and lists {listed} of 4 {' '.join(run.stderr.split())[:200]}")
