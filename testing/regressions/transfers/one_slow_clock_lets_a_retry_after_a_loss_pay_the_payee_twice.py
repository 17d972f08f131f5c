"""A replica that returns with a slow clock dates an accepted loss too early, and a transfer's retry pays its payee twice (XFER-1, TIME-3).

Steps: one replica of the payer's shard is away. A transfer is answered `ok`, and the other replica's machine is then lost for good. The first
replica returns with its clock ten minutes slow, and the loss is accepted. The voter's, the edge's and the gateway's clocks are right.
Expected: the retry is `unknown` and moves nothing (transfers.md), as "one of three [clocks] may be wrong by any amount, without harm".
Came: it is `ok`, and the payee has 5,000 for a transfer of 2,500.
--control: the replica's clock is right.
"""

from lib import faketime_libraries, give_up, key
from small_ledger import CALM, CONTROL, Ledger, need, verdict

c = Ledger(archive=True, shards=2, spares=0, voters=1, min_copies=1, **CALM).books()
shard_of = {account: c.open(account, 10_000)[1][1] >> 32 for account in range(1, 25)}
payer, payee = (next(account for account, it in shard_of.items() if it == shard) for shard in (0, 1))


def transfer(k):
    """The outcome, once the archive has come far enough."""

    def outcome():
        found = c.call("POST", f"{payer}/transfers", {"to": str(payee), "amount": "2500"}, k).get("outcome")
        return found not in (None, "unavailable", "overloaded", "archive_behind") and found

    return need("a transfer was not answered", outcome)


c.fail_over("r1s0")
paid = key()
c.ok("POST", f"{payer}/transfers", {"to": str(payee), "amount": "2500"}, paid)
c.destroy("r0s0")
c.env["r1s0"] = {"LD_PRELOAD": faketime_libraries()[0], "FAKETIME": "+0" if CONTROL else "-600", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
c.start("r1s0")
need("the loss was not accepted", lambda: c.accept_loss(0).returncode == 0, 60)
if (c.balance(payer), c.balance(payee)) != (10_000, 12_500):
    give_up("the loss did not take just the debit")
seen = transfer(paid), c.balance(payer), c.balance(payee)
verdict(seen == ("unknown", 10_000, 12_500), f"the retry and both balances are {seen}")
