"""`exceptions` lists an unreadable advice's rupiah as euros, and an unreadable refund as a purchase (CLEAR-7).

Steps: two 0220s get 12 because of field 54. One is a sale of 850,000 rupiah, billed as 5,000 euro cents. The other refunds 1,000 cents.
Such exceptions can only be dismissed, so the list is all that tells a person what to post by hand.
Expected: the euro purchases come to at most 5,000, and the refunds to 1,000.
Came: purchases of 851,000 in 978, and no refund.
--control: they lack their IDs instead.
"""

from lib import Iso, give_up, key
from purchases._common import CONTROL, Books, verdict

CARD = "4111111111111111"
c = Books(crash_after=400)
c.open(1)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
for fields in {3: "000000", 4: f"{850_000:012}", 6: f"{5000:012}", 49: "360", 51: "978"}, {3: "200000", 4: f"{1000:012}", 49: "978"}:
    Iso(c).ask("0220", {2: CARD} | fields | ({} if CONTROL else {54: "0040978D000000000500", 62: key() + "P01"}))
listed = [(it["amount"], it["currency"], it["refund"]) for it in c.exceptions()]
if len(listed) != 2:
    give_up(listed)
is_right = listed[0] in [(5000, 978, False), (850_000, 360, False)] and listed[1] == (1000, 978, True)
verdict(is_right, f"the amounts, currencies and refunds are {listed}")
