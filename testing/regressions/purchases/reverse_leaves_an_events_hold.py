"""A plain `reverse` of a hold that an event has placed says `nothing_to_reverse`, and the hold stays (CORE-10).

A caller whose event ended as unknown is told to "retry with the same key, or reverse it", and that "after a reversal that is `ok` or
`nothing_to_reverse`, the payment costs the cardholder nothing".

  account 1: the request of A01 holds 700, and `POST /reversals` names its ID.
  account 2: the reversal comes first.

Expected: nothing is held, or else the reversal is refused, so that its sender knows.
Came: `nothing_to_reverse`, and 700 stay held for a week.
--control: the holds are plain ones.
"""

import sys

from lib import Cluster, give_up, key

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
c.up()


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


def hold(account):
    if CONTROL:
        return c.call("POST", f"{account}/holds", {"amount": "700"}, purchase)
    return c.call("POST", f"{account}/purchases/{purchase}/events", {"step": "A01", "class": "request", "amount": "700", "currency": 978})


def reverse(account):
    return c.call("POST", f"{account}/reversals", {"id": purchase})


purchase, wrong = key(), []
for account, calls in (1, (hold, reverse)), (2, (reverse, hold)):
    ok("PUT", str(account), {"balance": "1000", "currency": 978})
    outcomes = {call.__name__: call(account)["outcome"] for call in calls}
    held = 1000 - int(ok("GET", str(account))["balance"])
    if held and outcomes["reverse"] in ("ok", "nothing_to_reverse"):
        wrong.append(f"after {outcomes}, {held} are held")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
