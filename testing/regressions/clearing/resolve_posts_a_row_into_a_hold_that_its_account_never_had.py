"""`resolve --purchase` posts a row on an account that never had that hold, if the ID is the row's own (CLEAR-10, CLEAR-14).

Steps: account 1 has a hold of 700. Its row names account 2 by mistake, and becomes the exception `no_such_hold`. A person sees that the hold exists,
and gives the row to it. The network then sends the corrected row.
Expected: `resolve` exits with 1, and only account 1 pays.
Came: it exits with 0 and debits account 2. The corrected row debits account 1 too, and nothing is listed.
"""

from _money import REFERENCE, Money
from small_ledger import verdict

c, seen = Money().books(), []
for owner, stranger, currency in (1, 2, "978"), (3, 4, ""):
    c.open_in_euros(owner)
    c.open_in_euros(stranger)
    hold = c.hold(owner, 700)
    file = f"account,amount,currency,type,hold,step,reference\n{{}},700,{currency},purchase,{hold},P01,{REFERENCE}\n"
    c.clear(file.format(stranger))
    listed = c.only_exception("no_such_hold")
    code = c.run("resolve", listed, "--purchase", hold, "--step", "P01").returncode
    c.clear(file.format(owner))
    seen.append((code, c.paid(owner), c.paid(stranger)))
    c.run("resolve", listed, "--dismiss")
verdict(seen == [(1, 700, 0)] * 2, f"with and without a currency, the exit code of `resolve` and the two accounts' payments are {seen}")
