"""A batch that has a malformed event is sent all the same (HTTP-4).

http.md says "if one is malformed, none is sent". Each batch here has a sound payment of 100 and one event that no ledger could take:
a request of 0, a request below 0, a row of A01, and a reversal with a fee.

Expected: status 400, and nothing is paid.
Came: status 200, and each payment is made.
--control: the malformed request is an authorization of 0.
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


wrong = []
for account, flaw in enumerate(({"amount": "0"}, {"amount": "-5"}, {"class": "row"}, {"class": "reversal", "fee": "1"}), 1):
    ok("PUT", str(account), {"balance": "1000", "currency": 978})
    sound = {"kind": "authorize", "account": str(account), "id": key(), "amount": "100"}
    event = {**sound, "kind": "event", "id": key(), "step": "A01", "class": "request", "currency": 978, **flaw}
    c.call("POST", "/v1/batch", {"requests": [sound, {**sound, "id": key(), "amount": "0"} if CONTROL else event]})
    if ok("GET", str(account))["balance"] != "1000":
        wrong.append(f"the payment beside an event with {flaw} was made")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
