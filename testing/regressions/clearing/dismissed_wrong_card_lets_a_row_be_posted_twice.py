"""A row whose wrong card was dismissed is posted twice by the guide's own steps (CLEAR-1).

Steps: a `partial` row of 700 has a mistyped card, and is dismissed. With the right card it is `id_conflict`, only for that dismissal. The network sends
the file again with the amount corrected to 720, the step to P02, and the same reference. The operator then resolves the listed row with its own ID and step.
Expected: `resolve` exits with 1, and 720 are paid. Came: both exit with 0, 1,420 are paid, and nothing is listed.
--control: the first version is listed because its card is not linked yet, and nothing is dismissed.
"""

from lib import give_up
from purchases._common import CONTROL, Books, verdict

GOOD, BAD = "4111111111111111", "4111111111111129"
c = Books(crash_after=400)
c.open(1)
link = lambda number: c.ok("POST", "/v1/cards", {"number": number, "account": "1"})
link("5555555555554444")
hold = c.hold(1, 2000)
clear = lambda card, amount, step: c.clear(f"card,hold,amount,currency,type,reference,step\n{card},{hold},{amount},978,partial,74,{step}\n")[1][0]
if not CONTROL:
    link(GOOD)
    if clear(BAD, 700, "P01") != "unknown_card" or c.resolve(c.exceptions()[0]["key"], "--dismiss"):
        give_up("the dismissal")
clear(GOOD, 700, "P01")
[first] = c.exceptions()
if CONTROL:
    link(GOOD)
clear(GOOD, 720, "P02")
codes = [c.resolve(first["key"], "--purchase", hold, "--step", "P01") for _ in range(2)]
verdict((codes, c.paid(1)) == ([1, 1], 720), f"`resolve` exits with {codes}, and {c.paid(1)} are paid for one shipment")
