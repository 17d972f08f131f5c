"""Dismissing a row's copy that came in another file, on another unknown card, drops the row that nobody dismissed (CLEAR-2, CLEAR-8).

Steps: Monday's file has a `partial` row of 100 with a reference, on a card that is not linked. Tuesday's has it again on the replacement card, which
is not linked either. Both are listed, and Tuesday's is dismissed as the copy. Both cards are linked, and Monday's file is run again.
With --step it is an ordinary row with a life-cycle ID.
Expected: Monday's row is posted, as under release 0.3, or is an exception that a person can still post.
Came: it is `resolved`, `clear` exits with 0, and nothing is paid. `resolve` cannot post it.
--control: the dismissed row's card is not linked.
"""

import sys

from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

CARDS = 4111111111111111, 5555555555554444
c = Books(crash_after=400)
c.open(1)
column, purchase, step = ("life_cycle", key(), "P01") if "--step" in sys.argv else ("hold", c.hold(1, 400), "P01")
monday, tuesday = (f"card,{column},amount,currency,type,step,reference\n{card},{purchase},100,978,partial,{step},74\n" for card in CARDS)
if c.clear(monday)[1] + c.clear(tuesday)[1] != ["unknown_card"] * 2 or c.resolve(c.exceptions()[1]["key"], "--dismiss"):
    give_up("the first runs or the dismissal")
if any(c.card(card, "link", "--account", 1).returncode for card in CARDS[: 1 if CONTROL else 2]):
    give_up("the links")
code, results = c.clear(monday)
for listed in c.exceptions():
    c.resolve(listed["key"], "--purchase", purchase, "--step", listed["step"])
verdict(c.paid(1) == 100, f"Monday's file gave {results} and exit code {code}; {c.paid(1)} are paid for 100, and {len(c.exceptions())} are open")
