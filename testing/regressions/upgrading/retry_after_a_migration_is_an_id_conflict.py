"""After a migration, the retry of an approved payment is refused as `id_conflict`, although it was debited (MIG-2, CORE-7, CORE-9).

Steps: under c86cc828 an account without a currency takes a payment that names one, as that release allowed. The gateway's clock is one
second ahead, of the 60 that are allowed. The cluster is killed and migrated, and the gateway sends the very same request again.
With `--backup`, the cluster is backed up by the old program and restored by this one instead (MIG-6, BACK-6).
Expected: the first answer, with its old position.
Came: the refusal `id_conflict`, which says that the request had no effect. The money stays debited.
"""

import sys
import time

from _operating import Ledger, in_currency, opening, verdict
from lib import OUT, give_up, new_id
from stored import migrate, stored


def recipe(old):
    old.up(0).ask(*opening(1, 1000))
    payment = in_currency(1, new_id(int(time.time() * 1000) + 1000), 1, 300)
    if (first := old.ask(*payment))[0] != 1:
        give_up(f"the payment was not approved: {first}")
    old.cli("backup", "--to", old.dir + "/backup", check=True)
    if time.time() * 1000 > payment[1] >> 80:
        give_up("the ID is no longer ahead")
    return payment, first


c, (payment, first) = stored("0.1", recipe, Ledger, voters=1)
if "--backup" in sys.argv:
    backup = c.dir + "/backup"
    c = Ledger(port=7200, init=False)
    c.cli("restore", "--from", backup, "--name", ",".join(c.nodes), check=True)
    for name in c.voters + c.nodes + c.spares:
        c.start(name)
    c.cli("restore", "--from", backup, "--configuration", check=True)
else:
    migrate(c).up(0)
retry = c.ask(*payment)
verdict(retry == first, f"the payment of 300 was `ok`, its retry is `{OUT.get(retry[0], retry[0])}`, and the balance of 1000 is {c.ask(3, 0, 1)[2]}")
