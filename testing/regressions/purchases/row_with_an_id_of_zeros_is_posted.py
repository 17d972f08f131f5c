"""`clear` takes a life-cycle ID of 32 zeros for an ID, and posts the purchase a second time (CLEAR-5, ISO-1).

A network that has no ID for a record fills the field with zeros. The edge knows that, and answers such a message with `30`.
  1. An 0200 of 4,600 is approved and posted under its ID.
  2. Its row comes with zeros in `life_cycle`.

Expected: "A row without an ID is malformed", so nothing is posted and `clear` exits 1, as it does when the field is empty.
Came: the row is posted as `no_hold` under the ID 0, `clear` exits 0, and the account has paid 9,200.
--control: the field is empty.
"""

from _common import *
from lib import Iso, give_up, key

c, number = Books(), 4111111111111111
c.open(1)
c.card(number, "link", "--account", 1)
sale = lambda purchase: Iso(c).ask("0200", {2: str(number), 3: "000000", 4: f"{4600:012d}", 11: "000001", 49: "978", 62: purchase + "P01"})[39]
if [sale(key()), sale("0" * 32)] != ["00", "30"]:
    give_up("the sale")
code, results = c.clear(f"card,amount,currency,life_cycle,step,reference\n{number},4600,978,{'' if CONTROL else '0' * 32},P01,7401\n")
verdict(c.paid(1) == 4600 and code == 1, f"a sale of 4600 took {c.paid(1)}; clear exited {code} with {results}")
