"""The feed's record of a resolution says that its account has a balance of 0 (FEED-1, FEED-3, ARCH-8).

feed.md says that "every record has the balance after it, so `--from oldest` or `--from now` gives each account's balance from its first change on".
An account with 1,000 has an advice in another currency, which is an exception. An operator dismisses that.

Expected: every record of the account has the balance 1,000.
Came: its newest record, in the feed and among its transactions, has 0.
--control: the exception is not resolved.
"""

import json
import sys

from lib import Cluster, give_up, key

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
with open(c.file, "w") as file:
    file.write('archive = "archive"\narchiver = "settlement"\n' + c.text)
c.up()
c.start("archive")


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


wrong = []
ok("PUT", "1", {"balance": "1000", "currency": 978})
c.call("POST", f"1/purchases/{key()}/events", {"step": "P01", "class": "advice", "amount": "70", "currency": 840})
c.cli("archive", "--until-now")
listed = json.loads(c.cli("exceptions", "--json").stdout)["exceptions"]
if not listed or (not CONTROL and c.cli("resolve", listed[0]["key"], "--dismiss").returncode):
    give_up("the exception")
c.cli("archive", "--until-now")

balance = int(ok("GET", "1")["balance"])
for source, records in (
    ("the feed", [it for it in c.feed() if it["account"] in (1, "1")]),
    ("its transactions", c.call("GET", "1/transactions")["transactions"]),
):
    wrong += [
        f"the account has {balance}, and its `{it['kind']}` in {source} says {it['balance']}" for it in records if int(it["balance"]) != balance
    ]
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
