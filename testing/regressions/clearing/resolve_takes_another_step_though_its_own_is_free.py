"""`resolve` gives a row another step although its own is free, and the advice of its own step is then posted beside it (CLEAR-10).

Steps: a row for P01 names an unknown card, and is dismissed. The card is linked and the file is run again, so the row is listed as an `id_conflict`.
A person gives it the step P02, and then P01. Its advice for P01 arrives late.
Expected: only the second choice is taken, and the account pays once.
Came: the first choice is taken. The advice then posts 700 more, and nothing is listed.
"""

from _money import CARD, REFERENCE, Money
from small_ledger import verdict

c = Money().books()
c.open_in_euros(1)
purchase = c.key()
file = f"card,amount,currency,type,life_cycle,step,reference\n{CARD},700,978,purchase,{purchase},P01,{REFERENCE}\n"
c.clear(file)
c.run("resolve", c.only_exception("unknown_card"), "--dismiss", check=True)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
c.clear(file)
listed = c.only_exception("id_conflict")
codes = [c.run("resolve", listed, "--purchase", purchase, "--step", step).returncode for step in ("P02", "P01")]
seen = codes, c.event(1, purchase, "P01", "advice", 700), c.paid(1)
verdict(seen == ([1, 0], "ok", 700), f"the exit codes, the advice and the payments are {seen}")
