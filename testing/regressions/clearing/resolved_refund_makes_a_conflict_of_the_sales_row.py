"""Once a refund's row that had its sale's ID is resolved, the sale's own row is a conflict, and is posted beside its advice (ISO-1, CLEAR-4).

Steps: an 0220 posts a sale of 700 as P01. A refund of 200 comes in a file with the sale's ID and P01. It is `id_conflict`, and `resolve --new`
credits it. The sale's own row comes next, with another reference. If it is listed, it is resolved with --new, as it is no copy of the refund.
Expected: the sale's row is `posted_before`, and 500 are paid, as under release 0.3.
Came: it is `id_conflict`, and `resolve --new` posts it under a fresh ID at the first asking. 1,200 are paid, and `clear` exits with 0.
--control: the sale's row is cleared before the refund is resolved.
"""

from lib import Iso, give_up, key
from purchases._common import CONTROL, Books, verdict

CARD, HEAD = "4111111111111111", "account,life_cycle,amount,currency,type,step,reference\n"
c, purchase = Books(crash_after=400), key()
c.open(1)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
refund, sale = f"{HEAD}1,{purchase},200,978,refund,P01,75\n", f"{HEAD}1,{purchase},700,978,purchase,P01,74\n"
if Iso(c).ask("0220", {2: CARD, 3: "000000", 4: f"{700:012}", 49: "978", 62: purchase + "P01"})[39] != "00":
    give_up("the advice")
if c.clear(refund)[1] != ["id_conflict"] or (CONTROL and c.clear(sale)[0]) or c.resolve(c.exceptions()[0]["key"], "--new"):
    give_up("the refund")
_, results = c.clear(sale)
for listed in c.exceptions():
    c.resolve(listed["key"], "--new")
code, _ = c.clear(sale)
verdict(c.paid(1) == 500, f"the sale's row was {results}, {c.paid(1)} are paid for 500, and `clear` exits with {code}")
