"""A final row without a step that `resolve` has posted is posted again once its file gives it a step (CLEAR-1, CLEAR-2).

Steps: a row of 100 with the reference 74, and with no step or type, is `unknown_card`. The card is linked, and `resolve --new` applies
the row under its own ID. The file comes again with steps and types, where that row is `partial` and P02.
Expected: `id_conflict`, as when `clear` has posted the first version.
Came: `no_hold`, exit code 0, and 200 are paid.
--control: `clear` posts the first version, and not `resolve`.
"""

from lib import give_up
from purchases._common import CONTROL, Books, verdict

CARD = 4111111111111111
c = Books(crash_after=400)
c.open(1)
row = f"{CARD},{c.hold(1, 400)},100,74"
first = f"card,hold,amount,reference\n{row}\n"
if c.clear(first)[1] != ["unknown_card"] or c.card(CARD, "link", "--account", 1).returncode:
    give_up("the first run")
if c.clear(first)[0] if CONTROL else c.resolve(c.exceptions()[0]["key"], "--new"):
    give_up("the first posting")
code, results = c.clear(f"card,hold,amount,reference,type,step\n{row},partial,P02\n")
verdict(c.paid(1) == 100, f"the corrected file gave {results} and exit code {code}, and {c.paid(1)} are paid for a row of 100")
