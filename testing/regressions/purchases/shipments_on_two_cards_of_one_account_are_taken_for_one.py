"""Two equal `partial` rows in one file are taken for one if they name two cards of the hold's account (CLEAR-2, CLEAR-6).

A plain hold of 200 is shipped in two parts of 100, and the card is replaced in between. One file has both rows, without steps.

Expected: being in one file shows that they are two, so 200 are paid. At worst the second is an exception.
Came: the second is `done_before`, `clear` exits 0, and 100 are paid.
--control: both rows name the first card.
"""

from _common import *
from lib import give_up

c, old, new = Books(), 4111111111111111, 5105105105105100
c.open(1)
hold = c.hold(1, 200)
if any(c.card(number, "link", "--account", 1).returncode for number in (old, new)):
    give_up("the cards")
code, results = c.clear(f"card,hold,amount,type\n{old},{hold},100,partial\n{old if CONTROL else new},{hold},100,partial\n")
paid, left = c.paid(1), len(c.exceptions())
verdict(paid + 100 * left == 200, f"two rows of 100 took {paid}, and {left} exceptions are open; clear exited {code} with {results}")
