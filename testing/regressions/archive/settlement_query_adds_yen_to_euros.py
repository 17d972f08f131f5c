"""The documented settlement query adds up amounts of different currencies, where it promises to fail.

Steps: a merchant takes 1,000 from an account in euros, and 50,000 from an account in yen. The payments name the merchant and no currency, as archive.md's own example does, and so are
taken in each account's currency. Then `archive --until-now`, and the query of docs/operating/archive.md "Queries" (the guide's own, if CLOCKWORK_SOURCE names a checkout or
this script lies in one).
Expected (ARCH-9): "If a merchant has several currencies, the query fails until its last `SELECT` has `currency` too."
What came: one row, which says that the merchant has taken 51,000.
With --control both payments name their currency, and the query fails as it should.
"""

import time

import duckdb
from _common import *
from lib import give_up

c = cluster(spares=1).up(edges=0)
archiver(c, "archiver")
c.start("edge0")
time.sleep(1.5)
for account, currency, amount in [(1, 978, 1000), (2, 392, 50000)]:
    open_accounts(c, [account], currency=currency)
    paid = one(c, "authorize", account, amount=str(amount), reference={"merchant": "AIRLINE"}, **({"currency": currency} if CONTROL else {}))
    if paid["outcome"] != "ok":
        give_up(paid)
c.cli("archive", "--until-now", check=True)
try:
    rows = settlement(c)
except duckdb.InvalidInputException as error:
    verdict(False, f"The query failed: {error}")
verdict(any(row[-1] == 51000 for row in rows), f"For 1,000 euro cents and 50,000 yen the query gave {rows}.")
