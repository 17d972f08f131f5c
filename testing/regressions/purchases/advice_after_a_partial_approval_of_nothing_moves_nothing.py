"""An advice gets 00 and moves nothing, if its request was a partial approval of nothing that the edge declined (ISO-3, ISO-7).

Steps: a dong account has 200. An 0200 with PARTIAL asks for 10.00 dollars, which are 250,000 dong, and gets 51. The network has
approved it in our place, and sends the 0220. With --hold they are an 0100 and an 0120.
Expected: the account has 249,800 of arrears. The network's decision "stands whatever ours was".
Came: 00 with an approval code, but nothing is posted or held, and there is no exception. The edge had reversed the step by itself.
--control: the account has 0, so the ledger declines the request.
"""

import sys

from _operating import CONTROL, Ledger, verdict
from lib import Iso, give_up, key

request, advice, step = ("0100", "0120", "A01") if "--hold" in sys.argv else ("0200", "0220", "P01")
c, funds = Ledger().up(), 0 if CONTROL else 200
if c.call("PUT", "1", {"balance": funds, "currency": 704})["outcome"] != "ok":
    give_up("the opening")
sale = {2: "1", 3: "000000", 4: f"{1000:012}", 6: f"{250_000:012}", 49: "840", 51: "704", 62: key() + step}
codes = [Iso(c).ask(request, sale | {60: "PARTIAL"})[39], Iso(c).ask(advice, sale | {39: "00"})[39]]
if {"68", "91"} & set(codes):
    give_up(codes)
statement = c.call("GET", "1")["statement"]
taken = funds - int(statement["available"]) + int(statement["arrears"])
verdict(taken == 250_000, f"the request and the advice got {codes}, and {taken} of 250,000 were taken")
