"""Two versions of one row with a step are both posted by `resolve`, with exit code 0 (CLEAR-1; clearing.md: `resolve` moves nothing if "a person has posted"
another version since the row was listed as `id_conflict`). ec75a442 is too narrow, and opens this way itself.

Steps: a row of 700 with the step P01 has a mistyped card, and is dismissed. With the right card it is `id_conflict`, and so is the network's correction to 720,
with the same step and reference. Nothing has been posted. Each is resolved with `--new`, as two operators or a script over the list would.
Expected: the second `resolve` exits with 1, as it does if both were listed for any other cause, or have no step.
Came: both exit with 0, 1,420 are paid, and nothing is listed.
Cause: `has_newer_rival` (crates/admin/src/exceptions/cases.rs:195) sees only rivals of which one has no step. Two stepped versions could not both be `id_conflict`
beside an empty step before `doubts` (crates/ledger/src/rules/events.rs:82) made them so. Release 0.3 posts the first, and lists the second only after that.
--control: both are listed because their card is not linked yet, and nothing is dismissed. --stepless: the rows name a hold, and get the steps P02 and P03.
"""

import sys

from leads._common import CALM, CONTROL, Ledger, give_up, verdict
from lib import key

GOOD, BAD, STEP = "4111111111111111", "4111111111111129", "--stepless" not in sys.argv
c = Ledger(archive=True, **CALM)
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.books().open_in_euros(1)
link = lambda number: c.ok("POST", "/v1/cards", {"number": number, "account": "1"})
link("5555555555554444")
purchase = key() if STEP else c.hold(1, 2000)
head = f"card,{'life_cycle' if STEP else 'hold'},amount,currency,type,reference,step\n"
clear = lambda card, amount: c.clear(head + f"{card},{purchase},{amount},978,partial,74,{'P01' if STEP else ''}\n")[1][0]
if not CONTROL:
    link(GOOD)
    if clear(BAD, 700) != "unknown_card":
        give_up("the wrong card is known")
    c.run("resolve", c.exceptions()[0]["key"], "--dismiss", check=True)
clear(GOOD, 700), clear(GOOD, 720)
listed = c.exceptions()
if CONTROL:
    link(GOOD)
codes = [c.run("resolve", it["key"], *(["--new"] if STEP else ["--purchase", purchase, "--step", f"P0{n}"])).returncode for n, it in enumerate(listed, 2)]
verdict(c.paid(1) <= 720, f"`resolve` exits with {codes}, {c.paid(1)} are paid for one shipment, and {len(c.exceptions())} exceptions are listed")
