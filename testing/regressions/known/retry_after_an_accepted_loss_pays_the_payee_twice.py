"""An accepted loss takes a transfer's debit, and the transfer's retry pays its payee a second time (XFER-1, RECON-2).

Steps: one replica of the payer's shard is away. A transfer is answered `ok`, and the other replica's disk is then lost. A second transfer is made
during the outage, and cannot be sent. The loss is accepted, and both are sent again. A third one is new.
Expected: the first is `unknown` and moves nothing more, and `reconcile` lists it. The other two are `ok`.
Came: the first is `ok` again, and its payee has 5,000 for a transfer of 2,500.
"""

import json

from lib import give_up, key
from small_ledger import CALM, Ledger, need, verdict

c = Ledger(archive=True, shards=2, spares=0, min_copies=1, **CALM).books()
shard_of = {account: c.open(account, 10_000)[1][1] >> 32 for account in range(1, 25)}
payer, payee = (next(account for account, it in shard_of.items() if it == shard) for shard in (0, 1))


def transfer(amount, k):
    """The outcome, once the archive has come far enough."""

    def outcome():
        found = c.call("POST", f"{payer}/transfers", {"to": str(payee), "amount": str(amount)}, k).get("outcome")
        return found not in (None, "unavailable", "overloaded", "archive_behind") and found

    return need("a transfer was not answered", outcome)


c.fail_over("r1s0")
paid = key()
c.ok("POST", f"{payer}/transfers", {"to": str(payee), "amount": "2500"}, paid)
c.destroy("r0s0")
unsent = key()
c.start("r1s0")
c.start("r0s0")
need("the loss was not accepted", lambda: c.accept_loss(0).returncode == 0, 60)
c.whole()
if (c.balance(payer), c.balance(payee)) != (10_000, 12_500):
    give_up("the loss did not take just the debit")
retry = transfer(2500, paid)
others = [need("a transfer did not end", lambda it=it: (found := transfer(*it)) != "unknown" and found) for it in [(30, unsent), (4, key())]]
c.cli("archive", "--until-now", check=True)
seen = retry, others, c.balance(payer), c.balance(payee), len(json.loads(c.cli("reconcile", "--json").stdout)["one_sided"])
verdict(seen == ("unknown", ["ok", "ok"], 9_966, 12_534, 1), f"the retry, the others, both balances and the one-sided transfers are {seen}")
