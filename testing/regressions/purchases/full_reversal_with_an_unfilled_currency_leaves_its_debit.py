"""A full reversal whose field 49 is zeros or blank is refused, and its debit stays (ISO-7).

iso8583.md says of fields 4 and 49 that "a full reversal ignores both values". Each account has an 0200 of 400, and its 0420 has zeros in field 4.

Expected: 00, and the 400 are given back.
Came: 12 for "000" and 30 for blanks. The exception is `unreadable`, which can only be dismissed.
--control: field 49 is 840, which is not the account's currency either.
"""

import sys

from lib import Cluster, Iso, give_up, key

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
c.up()


def ok(*call):
    answer = c.call(*call)
    if answer.get("outcome") != "ok":
        give_up(f"{call}: {answer}")
    return answer


line, wrong = Iso(c), []
for account, currency in (1, "000"), (2, "   "):
    ok("PUT", str(account), {"balance": "1000", "currency": 978})
    sale = {2: str(account), 3: "000000", 4: f"{400:012}", 49: "978", 62: key() + "P01"}
    if line.ask("0200", sale)[39] != "00":
        give_up("the sale")
    code = line.ask("0420", {**sale, 4: "0" * 12, 49: "840" if CONTROL else currency})[39]
    if ok("GET", str(account))["balance"] != "1000":
        wrong.append(f"the reversal with {currency!r} got {code}, and the debit stays")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
