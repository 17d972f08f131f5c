"""`resolve --new` posts a doubted row under another ID although its own step is free, and its advice then posts it again (ISO-1).

Steps: a gateway holds 700 with an event over HTTP. The row comes on a mistyped card, and is dismissed. By its account it is then `id_conflict`.
Nothing has posted it, and the operator says `--new`. Then the queued advice comes.
Expected: 700 are paid, and the hold has ended.
Came: the hold stays open beside the posting, and then 1,400 are paid. Nothing is listed.
--control: the advice comes before the choice.
"""

from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

c, purchase = Books(crash_after=400), key()
c.open(1)
send = lambda step, kind: c.ok("POST", f"1/purchases/{purchase}/events", {"step": step, "class": kind, "amount": "700", "currency": 978})
clear = lambda column, holder: c.clear(f"{column},hold,amount,currency,step,reference\n{holder},{purchase},700,978,P01,74\n")[1]
send("A01", "request")
if clear("card", 4111111111111129) != ["unknown_card"] or c.resolve(c.exceptions()[0]["key"], "--dismiss") or clear("account", 1) != ["id_conflict"]:
    give_up("the row is not doubted")
if CONTROL:
    send("P01", "advice")
code = c.resolve(c.exceptions()[0]["key"], "--new")
held = c.statement(1)["open_holds"]
send("P01", "advice")
verdict((code, c.paid(1), held) == (0, 700, 0), f"`resolve` exits with {code}, {c.paid(1)} are paid for 700, and {held} holds were open")
