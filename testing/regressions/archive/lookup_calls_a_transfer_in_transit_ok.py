"""`clockwork lookup --id` shows a transfer's end, or else `in_transit` (XFER-8).

Steps: the payee's shard is killed, and the payer is debited.
Expected: the debit is shown as `in_transit`, and as `ok` beside its end once that shard is back.
"""

import json

from _transfers import PENDING, Bank, transfer
from lib import Wire, key
from small_ledger import need, verdict

c = Bank(shards=2).books()
payer, payee = c.open_on_each_shard()
request = transfer(payer, payee, 500)


def shown():
    run = c.cli("lookup", "--account", payer, "--id", key(request[1]), "--json")
    return [it["outcome"] for it in json.loads(run.stdout)["changes"]] if run.returncode == 0 else []


for name in ("r0s1", "r1s1"):
    c.kill(name)
need("the payer was not debited", lambda: Wire(c, "r0s0", "issuer", timeout=30).one(*request)[0] == PENDING)
early = need("the debit was not archived", shown, 60)
for name in ("r0s1", "r1s1"):
    c.start(name)
need("the end was not archived", lambda: len(shown()) == 2, 60)
verdict((early, shown()) == (["in_transit"], ["ok", "ok"]), f"it was shown as {early}, and then as {shown()}")
