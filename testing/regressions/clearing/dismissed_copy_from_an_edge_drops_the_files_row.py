"""A row on an unknown card that an HTTP edge and `clear` have both sent is listed twice, and dismissing the copy drops both (CLEAR-2, CLEAR-7, CLEAR-8).

Steps: the file's row of 700 is `unknown_card`. So is its copy at an edge, under another key. That one is dismissed. The card is linked, and the file is run again.
Expected: one exception with two copies, or the file's stays listed and can be posted.
Came: the list sums 1,400 in two exceptions, and one dismissal empties it. `clear` exits with 0, and nothing is paid.
Cause: `dismiss_under_keys` (crates/admin/src/exceptions/by_key.rs:57) dismisses both keys, and `vet_dismissal` looks for no twin of a card's exception.
Release 0.3 posts the row.
--linked: the card is linked before the dismissal. --control: no copy is sent.
"""

import sys

import clockwork
from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

CARD, purchase = 4111111111111111, key()
c = Books(crash_after=400)
c.open(1)
file = f"card,life_cycle,amount,currency,step,reference\n{CARD},{purchase},700,978,P01,74\n"
if c.clear(file)[1] != ["unknown_card"]:
    give_up("the first run")
if not CONTROL:
    card = clockwork.CardKey(c.dir + "/card.key").card_id(str(CARD)).hex()
    row = {
        "step": "P01",
        "class": "row",
        "amount": "700",
        "currency": 978,
        "digest": "74",
    }
    if (
        c.call("POST", f"/v1/cards/{card}/purchases/{purchase}/events", row)["outcome"]
        != "unknown_card"
    ):
        give_up("the copy")
if "--linked" in sys.argv:
    c.card(CARD, "link", "--account", 1)
original, *copies = c.exceptions()
codes = [c.resolve(it["key"], "--dismiss") for it in copies]
left = len(c.exceptions())
if c.card(CARD, "link", "--account", 1).returncode and "--linked" not in sys.argv:
    give_up("the link")
run = c.clear(file)
for _ in range(2):
    c.resolve(original["key"], "--new")
verdict(
    c.paid(1) == 700,
    f"{1 + len(copies)} were listed, and {left} after dismissing the copy ({codes}); `clear` gives {run}, and {c.paid(1)} are paid for 700",
)
