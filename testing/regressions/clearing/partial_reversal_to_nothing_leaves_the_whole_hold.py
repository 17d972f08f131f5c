"""An ISO 8583 reversal whose field 95 leaves nothing standing leaves the whole hold for a week, if it has a new step as the manual says (ISO-7).

Steps: an 0100 holds 100.00, and another adds 20.00. That increment is reversed under its own step, with zeros in field 95. Nothing is sold, so the
switch then sends an 0420 with field 4 = 100.00 and the same zeros under a new step, and repeats it.
Expected: each gets `00`, and the hold falls to 100.00 and then to 0.
Came: the second reversal gets `25`, all 100.00 stay held, and there is no exception.
"""

from _money import CARD, Money
from lib import Iso, give_up
from small_ledger import verdict

c = Money().books()
c.open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
line, purchase = Iso(c), c.key()


def send(kind, step, amount):
    fields = {2: CARD, 3: "000000", 4: f"{amount:012}", 11: f"{step:06}", 49: "978", 62: f"{purchase}A{step:02}"}
    return line.ask(kind, fields if kind == "0100" else fields | {95: "0" * 42})[39], c.held(1)


if [send("0100", 1, 10_000), send("0100", 2, 2_000)] != [("00", 10_000), ("00", 12_000)]:
    give_up("the hold was not approved")
seen = [send("0420", 2, 2_000), send("0420", 3, 10_000), send("0421", 3, 10_000)]
verdict(seen == [("00", 10_000), ("00", 0), ("00", 0)], f"the reversals' codes, and what each left held, are {seen}")
