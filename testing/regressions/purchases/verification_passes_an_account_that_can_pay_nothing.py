"""A verification passes an account on which every payment is declined (CORE-17, ISO-7).

gateways.md says that `verify` "says whether a payment would be declined whatever its amount", and iso8583.md has "85 unless any payment would be declined".
Account 1 has a payment cap of 0, account 2 has used up its daily cap, and account 3 has no funds. A payment of 1 is declined on each.

Expected: the verification is declined too.
Came: `ok`.
--control: the accounts are frozen instead.
"""

import sys

from lib import Cluster, give_up

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
c.up()


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


wrong = []
for account in 1, 2, 3:
    ok("PUT", str(account), {"balance": "1000"})
    if CONTROL:
        ok("POST", f"{account}/freeze")
if not CONTROL:
    ok("PUT", "1/payment-cap", {"cap": "0"})
    ok("PUT", "2/daily-cap", {"cap": "100"})
    ok("POST", "2/authorizations", {"amount": "100"})
    ok("POST", "3/authorizations", {"amount": "1000"})
for account in 1, 2, 3:
    verified = c.call("POST", f"{account}/verifications", {})["outcome"]
    paid = c.call("POST", f"{account}/authorizations", {"amount": "1"})["outcome"]
    if verified == "ok" != paid:
        wrong.append(f"the verification is ok, and a payment of 1 is {paid}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
