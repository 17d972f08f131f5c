"""A second sale's advice without an ID is taken for a resolved one, and is never listed, unless field 7 or 11 differs (ISO-6, CLEAR-7).

Steps: a terminal that numbers each day's messages from 1 sends a 0220 for a fare of 250, without fields 7 and 62. A person posts it.
The next day's fare has another local time, date and retrieval number (fields 12, 13 and 37).
Expected: 30, and an open exception. "Two messages must never look alike", says `report_of`.
Came: 94 `resolved`. Nothing is posted or listed, and the feed has no record of it.
--control: both have field 7.
"""

from lib import Iso, give_up, key
from purchases._common import CONTROL, Books, verdict

CARD = "4111111111111111"
c = Books(crash_after=400)
c.open(1)
c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})


def advise(date, hour):
    fare = {2: CARD, 3: "000000", 4: f"{250:012}", 11: "000001", 12: hour, 13: date, 37: f"70{date}{hour}", 41: "GATE 1  ", 49: "978"}
    return Iso(c).ask("0220", fare | ({7: date + hour} if CONTROL else {}))


if advise("0104", "071500")[39] != "30" or c.resolve(c.exceptions()[0]["key"], "--purchase", key(), "--step", "P01"):
    give_up("the first fare was not posted")
second, listed = advise("0105", "072200"), c.exceptions()
verdict(len(listed) == 1, f"the second fare got {second[39]} `{second[44]}`, {c.paid(1)} are paid, and {len(listed)} exceptions are open")
