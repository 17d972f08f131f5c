"""`resolve` calls a row with a life-cycle ID and a step a conflict, and then posts it beside its own advice (CLEAR-1, CLEAR-4).

Steps: a purchase has two shipments, P01 for 700 and P02 for 300, which their advices have posted. Their rows have the default type,
and are `unknown_card`. The card is linked. `resolve --new` applies P02. For P01 it says that another version may have
been posted, and to "choose again if it is another payment". It is another payment than P02, so the command is repeated.
Expected: 1,000 are paid, as with `clear`, and as under release 0.3.
Came: the second `resolve` posts P01 under a fresh ID. 1,700 are paid, and `clear` exits with 0.
--control: P01 is resolved first.
"""

from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

CARD, SHIPMENTS = 4111111111111111, {"P01": 700, "P02": 300}
c = Books(crash_after=400)
c.open(1)
purchase = key()
text = "card,life_cycle,amount,currency,step,reference\n"
for step, amount in SHIPMENTS.items():
    c.ok("POST", f"1/purchases/{purchase}/events", {"step": step, "class": "advice", "amount": amount, "currency": 978})
    text += f"{CARD},{purchase},{amount},978,{step},74{step}\n"
if c.clear(text)[1] != ["unknown_card"] * 2 or c.card(CARD, "link", "--account", 1).returncode:
    give_up("the first run")
for listed in sorted(c.exceptions(), key=lambda it: it["step"], reverse=not CONTROL):
    if c.resolve(listed["key"], "--new"):
        c.resolve(listed["key"], "--new")
code, _ = c.clear(text)
verdict(c.paid(1) == 1000, f"{c.paid(1)} are paid for 1000, `clear` exits with {code}, and {len(c.exceptions())} are open")
