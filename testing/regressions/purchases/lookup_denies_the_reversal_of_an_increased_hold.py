"""A lookup says that a reversed hold is not reversed, if an increase of it had been reversed before (ARCH-8).

Steps: a hold of 100 is increased by 50. The increase is reversed, as after a timeout, and then the hold is.
Expected: `reversed` is true, as none of its money stands.
Came: false. The hold's record has the increase but not that one's reversal, so 50 seem to be held.
--control: only the hold is reversed.
"""

from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

c = Books(crash_after=400)
c.open(1)
hold, increase = c.hold(1, 100), key()
c.ok("POST", f"1/holds/{hold}/increases", {"amount": 50}, increase)
for original in [hold] if CONTROL else [increase, hold]:
    c.ok("POST", "1/reversals", {"id": original})
if c.statement(1)["available"] != "100000" or c.cli("archive", "--until-now").returncode:
    give_up("the hold was not given back and archived")
found = c.call("GET", f"1/authorizations/{hold}")
if "reversed" not in found:
    give_up(found)
verdict(found["reversed"], f"all is given back, and `reversed` is {found['reversed']}")
