"""A request in a currency that the account does not have gets `ok` from the archive, where the ledger says `id_conflict`.

Steps: an account in euros pays 100 without naming a currency, as in the guides' examples. The same key is then sent for 100 US dollars, at once, and again after
the ledger has forgotten the key. No fault is injected.
Expected (ARCH-5, CORE-8; gateways.md "A retry that names another currency than the first attempt is an `id_conflict`"): `id_conflict` both times.
What came: `id_conflict` at once, and later `ok` with the euro payment's answer. The caller is told that 100 dollars were approved on an account that takes none.
With --control the first payment names its euros.
"""

import time

from _common import *
from lib import OUT, Wire, give_up, key, new_id

c = cluster(spares=1, retry_window_millis=3000, id_memory="1MiB").up(edges=0)
archiver(c, "archiver")
c.start("edge0")
time.sleep(1.5)
open_accounts(c, [7], balance=1000, currency=978)
id = new_id()
if one(c, "authorize", 7, key(id), amount="100", **({"currency": 978} if CONTROL else {}))["outcome"] != "ok":
    give_up("the payment was not approved")
prompt = one(c, "authorize", 7, key(id), amount="100", currency=840)
wire, end = Wire(c, "r0s0", "issuer"), time.time() + 60
while OUT[wire.one(1, new_id(id >> 80), 99, 1)[0]] != "too_old":
    if time.time() > end:
        give_up("the ledger did not forget")
    wire.many([(1, new_id(), 99, 1) for _ in range(200)])
    time.sleep(0.04)
late = one(c, "authorize", 7, key(id), amount="100", currency=840)
if late["outcome"] in PASSING:
    give_up(f"the late request got {late}")
verdict(
    late["outcome"] != prompt["outcome"],
    f"100 dollars under the key of a payment of 100 euros got {prompt['outcome']} at once, and {late['outcome']} once the key was forgotten.",
)
