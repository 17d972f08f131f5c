"""`resolve --new` posts a row under a fresh ID although its own step would now take it, so its advice posts it again (ISO-1, CLEAR-2).

Steps: a purchase's ID is 66 s ahead of the ledger, so its 0220 and its row, both P01 for 700, are the exceptions `invalid`.
Once the ID is no longer too far ahead, the row is resolved with --new, as nothing else has posted it. The network repeats the 0220.
With --captured the ID is sound, and both are `may_be_captured` because of a capture of 600, which is then reversed.
Expected: 700 are paid. The payment has one life-cycle ID and one step.
Came: 1,400 are paid. `resolve` and a second `clear` exit 0, and no exception is open.
--control: both are `no_currency`, which is then mended. `resolve --new` applies that row under its own ID.
"""

import sys
import time

from lib import Iso, give_up, key, new_id
from purchases._common import CONTROL, Books, verdict

CARD, IS_CAPTURED = "4111111111111111", "--captured" in sys.argv
c = Books(crash_after=400)
c.ok("PUT", "1", {"balance": "100000"} | ({} if CONTROL else {"currency": 978}))
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
began, capture = time.time(), key()
purchase = key(new_id(int(began * 1000) + (0 if CONTROL or IS_CAPTURED else 66_000)))
if IS_CAPTURED:
    c.ok("POST", f"1/purchases/{purchase}/events", {"step": "A01", "class": "request", "amount": 1000, "currency": 978})
    c.ok("POST", f"1/holds/{purchase}/captures", {"amount": 600}, capture)
advice = {2: CARD, 3: "000000", 4: f"{700:012}", 49: "978", 62: purchase + "P01"}
rows = f"account,life_cycle,amount,currency,step,reference\n1,{purchase},700,978,P01,74\n"
if Iso(c).ask("0220", advice)[39] == "00" or c.clear(rows)[0] != 1:
    give_up("the advice and the row are no exceptions")

if CONTROL:
    c.ok("PUT", "1/currency", {"currency": 978})
elif IS_CAPTURED:
    c.ok("POST", "1/reversals", {"id": capture})
else:
    time.sleep(max(0, began + 8 - time.time()))
if c.paid(1):
    give_up("something has been posted")
c.resolve(next(it["key"] for it in c.exceptions() if it["class"] == "row"), "--new")
repeat = Iso(c).ask("0221", advice)[39]
code, _ = c.clear(rows)
verdict(c.paid(1) == 700, f"{c.paid(1)} are paid for 700; the repeat got {repeat}, `clear` exits {code}, and {len(c.exceptions())} are open")
