"""A reversal without an ID whose field 7 is all zeros must become an exception, although its note is long (ISO-6).

Steps: an 0420 of 25.00 euros has fields 11 and 37, a field 7 of zeros and no field 62.
Expected: 30 and an open exception, and not 91.
--control: field 7 has a time.
"""

from lib import Iso, f7
from purchases._common import CONTROL, Books, verdict

CARD = "4111111111111111"
c = Books(crash_after=400)
c.open(1)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})
reversal = {2: CARD, 3: "000000", 4: f"{2500:012}", 7: f7() if CONTROL else "0" * 10, 11: "000001", 37: "700104071500", 49: "978"}
code, notes = Iso(c).ask("0420", reversal)[39], [it["note"] for it in c.exceptions()]
verdict(code == "30" and len(notes) == 1, f"it got {code}, and the notes are {[(note, len(note)) for note in notes]}")
