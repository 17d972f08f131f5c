"""The settlement query pays a sale to whatever field 42 its reversal had, if that came first (ARCH-9). The query of 0.3 does the same.

Steps: a 0220 of 100.00 at HOTEL, and a partial reversal that leaves 80.00. The switch makes the reversal, and fills field 42 with zeros, which
iso8583.md allows ("need repeat none of those four fields"). The reversal overtakes the advice, which it may.
Expected: HOTEL has taken 8,000 in either order.
Came: the merchant 000000000000000 has, and HOTEL nothing, with no error. The only change that moved money names HOTEL.
Cause: `arg_min(merchant, slot)` in `named` (docs/operating/archive.md) also takes reversals and declines, as the currency did before fb8b2c57.
--control: the advice comes first.
"""

from leads._common import CALM, CONTROL, Ledger, settlement, verdict
from lib import Iso, key

c = Ledger(archive=True, **CALM).books()
c.open_in_euros(1)
sale = {
    2: "1",
    3: "000000",
    4: f"{10_000:012}",
    11: "000001",
    42: "HOTEL".ljust(15),
    49: "978",
    62: key() + "P01",
}
messages = [
    ("0220", sale),
    ("0420", sale | {11: "000002", 42: "0" * 15, 95: f"{8_000:012}".ljust(42, "0")}),
]
print(
    [Iso(c).ask(*it)[39] for it in (messages if CONTROL else reversed(messages))],
    "paid",
    c.paid(1),
)
c.cli("archive", "--until-now", check=True)
rows = settlement(c.dir + "/archive")
verdict(rows == [("HOTEL", 8_000)], f"the query gives {rows}")
