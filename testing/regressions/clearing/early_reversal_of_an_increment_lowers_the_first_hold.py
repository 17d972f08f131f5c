"""The reversal of an increment that was never held takes its amount off the first hold, if field 95 is filled with zeros (ISO-5, ISO-3, ISO-4).

Steps: an 0100 holds 100.00. An increment of 20.00 is delayed, and its full reversal comes first. Another purchase's increment is declined,
and reversed. The switch fills field 95 of a full reversal with zeros. `--control` leaves that field out.
Expected, as release 0.5 answers: the reversals get `25`, the late increment `05`, 100.00 stay held of each, and nothing is listed.
Came: the first reversal gets `00` and leaves 80.00 held. The late increment and the second reversal get `94`, and both are exceptions.
"""

from _money import CARD, Money
from lib import Iso, give_up
from small_ledger import CONTROL, verdict

c = Money().books()
c.open_in_euros(1)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
line, first, second = Iso(c), c.key(), c.key()


def send(kind, purchase, step, amount):
    fields = {2: CARD, 3: "000000", 4: f"{amount:012}", 11: f"{step:06}", 49: "978", 62: f"{purchase}A{step:02}"}
    return line.ask(kind, fields if kind == "0100" or CONTROL else fields | {95: "0" * 42})[39]


if [send("0100", first, 1, 10_000), send("0100", second, 1, 10_000), send("0100", second, 2, 900_000)] != ["00", "00", "51"]:
    give_up("the requests were not decided as planned")
codes = [send("0420", first, 2, 2_000), send("0100", first, 2, 2_000), send("0420", second, 2, 900_000)]
seen = codes, c.held(1), len(c.exceptions())
verdict(seen == (["25", "05", "25"], 20_000, 0), f"the codes, what is held, and the number of exceptions are {seen}")
