"""The settlement query pays a sale to field 42 of the partial reversal of its hold, if that came first (ARCH-9: "It never takes a reversal's").
The query of 0.3 does the same; 4488c548 missed this kind of reversal.

Steps: the network approves a hold of 100.00 at HOTEL in our place, and queues its 0120. The switch lowers the hold to 80.00 with a 0420 (field 95,
step A02), and fills field 42 with zeros. The reversal overtakes the advice. Then a 0220 posts 80.00 at HOTEL, and the row names HOTEL too.
Expected: HOTEL has taken 8,000 in either order.
Came: the merchant 000000000000000 has, and HOTEL nothing, with no error.
Cause: the edge sends such a reversal as an *advice* below 0 (crates/edge/src/iso8583/meaning.rs:170), and `named` (docs/operating/archive.md) leaves
out only `class = 'reversal'`.
--control: the 0120 comes first.
"""

from leads._common import CALM, CONTROL, Ledger, settlement, verdict
from lib import Iso, key

c, purchase = Ledger(archive=True, **CALM).books(), key()
c.open_in_euros(1)
hold = {
    2: "1",
    3: "000000",
    4: f"{10_000:012}",
    11: "000001",
    42: "HOTEL".ljust(15),
    49: "978",
    62: purchase + "A01",
}
first = [
    ("0120", hold),
    (
        "0420",
        hold
        | {
            11: "000002",
            42: "0" * 15,
            62: purchase + "A02",
            95: f"{8_000:012}".ljust(42, "0"),
        },
    ),
]
sale = ("0220", hold | {4: f"{8_000:012}", 11: "000003", 62: purchase + "P01"})
print(
    [Iso(c).ask(*it)[39] for it in [*first[:: 1 if CONTROL else -1], sale]],
    "paid",
    c.paid(1),
)
c.clear(
    f"account,amount,currency,life_cycle,step,reference,merchant\n1,8000,978,{purchase},P01,74,HOTEL\n"
)
c.cli("archive", "--until-now", check=True)
rows = settlement(c.dir + "/archive")
verdict(rows == [("HOTEL", 8_000)], f"the query gives {rows}")
