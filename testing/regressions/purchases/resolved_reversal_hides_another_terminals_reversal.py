"""A reversal without an ID is never listed, because another purchase's reversal has been resolved (ISO-6, CLEAR-7).

  1. A card pays 1,200 at one merchant and 8,800 at another. Acquirer, terminal, merchant, retrieval number and amount all differ.
  2. The first sale's 0420 lacks field 62. It gets `30`, is an exception, and is resolved to its purchase.
  3. So does the second sale's. Its terminal happens to use the same trace number. Neither message has field 7, which is optional.

Expected: the second is an open exception too, so that a person can give the 8,800 back.
Came: it gets `30`, is taken for a copy of the first, and is never listed. The debit stays.
--control: the trace numbers differ.
"""

from _common import *
from lib import Iso, give_up, key

c, number = Books(), 4111111111111111
c.open(1)
c.card(number, "link", "--account", 1)
line = Iso(c)
for n, amount in (1, 1200), (2, 8800):
    purchase, sale = (
        key(),
        {
            2: str(number),
            3: "000000",
            4: f"{amount:012d}",
            11: f"{n if CONTROL else 1:06d}",
            32: f"471{n}",
            37: f"70010000000{n}",
            41: f"TILL {n}  ",
            42: f"SHOP {n}".ljust(15),
            49: "978",
        },
    )
    if [line.ask("0200", sale | {62: purchase + "P01"})[39], line.ask("0420", sale)[39]] != ["00", "30"]:
        give_up("the messages")
    listed = c.exceptions()
    for it in listed:
        c.resolve(it["key"], "--purchase", purchase, "--step", "P01")
verdict(c.paid(1) == 0, f"after the second reversal {len(listed)} exceptions were open, and {c.paid(1)} stay paid")
