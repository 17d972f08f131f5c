"""Two versions of one row are both posted by `resolve`, with exit code 0 (CLEAR-1).

Steps: a row of 700 with the step P01 has a mistyped card, and is dismissed. With the right card it is `id_conflict`. The network corrects it to 720,
with the same step and reference. Whatever is listed is resolved with `--new`, as two operators or a script over the list would.
Expected: one version is posted. Came: both, so 1,420 are paid, and nothing is listed.
--control: both are listed because their card is not linked yet, and nothing is dismissed.
"""

from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

GOOD, BAD = "4111111111111111", "4111111111111129"
c, purchase = Books(crash_after=400), key()
c.open(1)
link = lambda number: c.ok("POST", "/v1/cards", {"number": number, "account": "1"})
link("5555555555554444")
clear = lambda card, amount: c.clear(f"card,life_cycle,amount,currency,type,reference,step\n{card},{purchase},{amount},978,partial,74,P01\n")[1][0]
if not CONTROL:
    link(GOOD)
    if clear(BAD, 700) != "unknown_card" or c.resolve(c.exceptions()[0]["key"], "--dismiss"):
        give_up("the dismissal")
clear(GOOD, 700), clear(GOOD, 720)
listed = c.exceptions()
if CONTROL:
    link(GOOD)
codes = [c.resolve(it["key"], "--new") for it in listed for _ in range(2)]
verdict(c.paid(1) == (700 if CONTROL else 720), f"`resolve` exits with {codes}, and {c.paid(1)} are paid for one shipment")
