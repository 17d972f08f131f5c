"""`resolve --dismiss` exits 0 for an advice that has been posted, and its repeats lose their first answer (ISO-2, CLEAR-9).

Steps: a 0220 for 1,000 is the exception `unknown_card`. The card key is changed, and an edge links the card. The repeat gets 00, and is
posted. The exception is still listed, and is dismissed. The advice is repeated once more.
Expected: `resolve` exits 1, as "the event has been applied since". At least, the repeat gets 00 again.
Came: "dismissed, and has moved no money", although 1,000 stay debited. The repeat gets 94 `resolved`, which says that it moved nothing.
--control: the key stays. --exit-code: `resolve` must exit with 1 too.
"""

import sys

from lib import Iso, give_up, key
from purchases._common import CONTROL, Books, verdict

CARD = "4111111111111111"
c = Books(crash_after=400)
c.open(1)
advice = {2: CARD, 3: "000000", 4: f"{1000:012}", 49: "978", 62: key() + "P01"}
if Iso(c).ask("0220", advice)[39] != "14" or not (listed := c.exceptions()):
    give_up("the card was not unknown")
if not CONTROL and c.cli("card", "change-key").returncode:
    give_up("the change of key")
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
if Iso(c).ask("0221", advice)[39] != "00":
    give_up("the repeat was not posted")
code, repeat = c.resolve(listed[0]["key"], "--dismiss"), Iso(c).ask("0221", advice)[39]
is_told = code == 1 or "--exit-code" not in sys.argv
verdict(repeat == "00" and is_told, f"`resolve` exits {code}, {c.paid(1)} are paid, and the repeat gets {repeat}")
