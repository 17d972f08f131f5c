"""Dismissing a copy that is listed as `id_conflict` drops its original, which waits on an unknown card (CLEAR-2, CLEAR-8).

Steps: a plain hold has had a part of 50 as P02. A second shipment of 100, with that step too, comes on a card that is not linked, and its copy on the
linked card, where it is `id_conflict`. The copy is dismissed. The card is linked, whatever is listed is posted as P03, and the file is run again.
Expected: clearing.md: `resolve` exits with 1 if "the choice is --dismiss, and the same event is also listed on an unknown card".
Came: it exits with 0. The original is then `resolved`, and no choice can post it.
Cause: `vet_dismissal` (crates/admin/src/exceptions/resolve.rs:172) skips the check for every `is_lasting` reason, but a person can post an `id_conflict`.
Release 0.3 has it too.
--control: the copy is not sent.
"""

from lib import give_up
from purchases._common import CONTROL, Books, verdict

OLD, NEW = 4111111111111111, 5555555555554444
c = Books(crash_after=400)
c.open(1)
hold = c.hold(1, 400)
if (
    c.card(OLD, "link", "--account", 1).returncode
    or c.clear(
        f"account,hold,amount,currency,type,step,reference\n1,{hold},50,978,partial,P02,73\n"
    )[0]
):
    give_up("the first shipment")
original, copy = (
    f"card,hold,amount,currency,type,step,reference\n{card},{hold},100,978,partial,P02,74\n"
    for card in (NEW, OLD)
)
if c.clear(original)[1] != ["unknown_card"]:
    give_up("the original")

if not CONTROL:
    if c.clear(copy)[1] != ["id_conflict"]:
        give_up("the copy")
    c.resolve(c.exceptions()[1]["key"], "--dismiss")
if c.card(NEW, "link", "--account", 1).returncode:
    give_up("the link")
c.clear(original)
codes = [
    c.resolve(it["key"], "--purchase", hold, "--step", "P03")
    for _ in range(2)
    for it in c.exceptions()
]
last = c.clear(original)
verdict(
    c.paid(1) == 150,
    f"posting the original exits with {codes}, its file gives {last}, {c.paid(1)} are paid for 150, and {len(c.exceptions())} are open",
)
