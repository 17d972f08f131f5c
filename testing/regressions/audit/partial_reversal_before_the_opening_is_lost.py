"""A partial reversal that arrives before its account is open is decided, never counts, and cannot be repeated (CORE-11).

Steps, over HTTP, with no fault:
1. Reverse payment P, leaving 300. The account is not open yet, so the decided answer is `unknown_account`.
2. Open the account with 5,000. Payment P of 1,000 arrives, and is approved.
3. Repeat the same partial reversal.
Expected: 300 stands, and the balance is 4,700. gateways.md: "A reversal that says `unknown_account` counts too", and a partial one
that comes first "waits: ... all but what is to stand is given back in the same step".
What came: the balance is 4,000 after step 2, and still 4,000 after step 3, which gets the first `unknown_account` again.
With --control the account is opened before step 1.
"""

import sys

from lib import Cluster, give_up, key
from voters import SMALL, verdict

c = Cluster(sys.argv[1], 7400, spares=1, voters=3, **SMALL).up()
payment = key()


def open_account():
    if c.call("PUT", "7", {"balance": "5000"})["outcome"] != "ok":
        give_up("the account was not opened")


if "--control" in sys.argv:
    open_account()
first = c.call("POST", "7/reversals", {"id": payment, "leaving": "300"})
if "--control" not in sys.argv:
    open_account()
paid = c.call("POST", "7/authorizations", {"amount": "1000"}, payment)
again = c.call("POST", "7/reversals", {"id": payment, "leaving": "300"})
if paid["class"] != "decided" or again["class"] != "decided":
    give_up(f"no decision: {paid} {again}")
cost = 5000 - int(c.call("GET", "7")["balance"])
verdict(
    cost > 300,
    f"reversal leaving 300: {first['class']} {first['outcome']}; payment of 1000: {paid['outcome']}; "
    f"the reversal again: {again['class']} {again['outcome']}; the cardholder has paid {cost}",
)
