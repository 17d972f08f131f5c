"""`resolve --purchase` posts a row on an account that never had that hold, if the ID is the row's own (CLEAR-10, CLEAR-14).

Steps: account 1 has a hold of 700. Its row names account 2 by mistake, and becomes the exception `no_such_hold`. A person sees that the hold exists,
and gives the row to it. The network then sends the corrected row.
Expected: `resolve` exits with 1, and only account 1 pays.
Came: it exits with 0 and debits account 2. The corrected row debits account 1 too, and nothing is listed.
"""

from _money import REFERENCE, Money
from small_ledger import verdict

c = Money().books()
c.open_in_euros(1)
c.open_in_euros(2)
hold = c.hold(1, 700)
file = f"account,amount,currency,type,hold,step,reference\n{{}},700,978,purchase,{hold},P01,{REFERENCE}\n"
c.clear(file.format(2))
code = c.run("resolve", c.only_exception("no_such_hold"), "--purchase", hold, "--step", "P01").returncode
c.clear(file.format(1))
paid = [c.paid(1), c.paid(2)]
verdict((code, paid) == (1, [700, 0]), f"`resolve` exited with {code}, and for one presentment of 700 the two accounts have paid {paid}")
