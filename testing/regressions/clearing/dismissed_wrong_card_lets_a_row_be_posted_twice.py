"""A row whose wrong card was dismissed is posted twice by the guide's own steps (CLEAR-1; clearing.md: `resolve` moves nothing if another version of
the row has been posted since it was listed, and "resolve the corrected row with its own ID and step").

Steps: a `partial` row of 700 has a mistyped card, and is dismissed. With the right card it is `id_conflict`, only for that dismissal. The network sends
the file again with the amount corrected to 720 and the same reference. The operator then resolves the listed row as the guide says.
Expected: the second version is an exception too, or `resolve` exits with 1, as it does for a row that was listed for any other passing cause.
Came: both exit with 0, 1,420 are paid, and nothing is listed.
Cause: `id_conflict` sets `knows_conflict`, which turns off the check for a posted version (crates/ledger/src/rules/resolving.rs:160). That was safe while
only a person could post a rival of such a row, which is all that `has_newer_rival` (crates/admin/src/exceptions/cases.rs:192) looks for. 8510d326 gives
that reason to a row whose record is empty, and `doubts` (crates/ledger/src/rules/events.rs:94) does not read `Resolved::ALL`, so `clear` posts the rival.
Release 0.3 has no such conflict. It posts the first version at once, and with --step it lists the second.
--longer: the second file has the same row without a reference, and one more line. --step: the row has the step P01, and the choice is `--new`.
--control: the first version is listed because its card is not linked yet, and nothing is dismissed.
"""

import sys

from leads._common import CALM, CONTROL, Ledger, give_up, verdict
from lib import key

GOOD, BAD = "4111111111111111", "4111111111111129"
c = Ledger(archive=True, **CALM)
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books().open_in_euros(1)
link = lambda number: c.ok("POST", "/v1/cards", {"number": number, "account": "1"})
link("5555555555554444")
LONGER, STEP = "--longer" in sys.argv, "--step" in sys.argv
hold, other = key() if STEP else c.hold(1, 2000), c.hold(1, 5)


def clear(card, amount, more=""):
    row = f"{card},{hold},{amount},978,partial,{'' if LONGER else 74},{'P01' if STEP else ''}\n"
    return c.clear(f"card,{'life_cycle' if STEP else 'hold'},amount,currency,type,reference,step\n" + row + more)[1][0]


if not CONTROL:
    link(GOOD)
    if clear(BAD, 700) != "unknown_card":
        give_up("the wrong card is known")
    c.run("resolve", c.exceptions()[0]["key"], "--dismiss", check=True)
clear(GOOD, 700)
first = c.exceptions()
if CONTROL:
    link(GOOD)
clear(GOOD, 700, f"{GOOD},{other},5,978,,,\n") if LONGER else clear(GOOD, 720)
for it in first:
    c.run("resolve", it["key"], *(["--new"] if STEP else ["--purchase", hold, "--step", it["step"]]))
verdict(c.paid(1) <= 720, f"{c.paid(1)} are paid for one shipment, and {len(c.exceptions())} exceptions are listed")
