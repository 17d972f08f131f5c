"""A partial approval in a foreign currency tells the merchant that 0 is approved, and debits the cardholder (CORE-12, ISO-7).

A dong account has 200. An 0200 with PARTIAL asks for 10.00 dollars, which are 250,000 dong, so not even one cent can be approved.

Expected: "if nothing can be approved they are declined as usual": 51, and the 200 stay.
Came: 10 with an approval code and 0 in field 4, and the 200 are gone. No merchant clears or reverses a sale of nothing.
--control: the account has 25,000, and 1.00 dollar is approved.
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


funds, wrong = 25_000 if CONTROL else 200, []
ok("PUT", "1", {"balance": str(funds), "currency": 704})
sale = {2: "1", 3: "000000", 4: f"{1000:012}", 6: f"{250_000:012}", 49: "840", 51: "704", 60: "PARTIAL", 62: key() + "P01"}
answer = Iso(c).ask("0200", sale)
paid = funds - int(ok("GET", "1")["balance"])
if paid and int(answer[4]) == 0:
    wrong.append(f"the response has code {answer[39]} and approves {int(answer[4])} cents, and the cardholder has paid {paid}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
