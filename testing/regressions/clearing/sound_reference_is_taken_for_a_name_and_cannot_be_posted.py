"""A sound row can never be posted, if its reference's digest happens to look like the name of a row from release 0.4 (CLEAR-1, CLEAR-4, CLEAR-9).

Steps: a purchase has three shipments, of which the second has such a reference. Another purchase's row has it too, and needs a person.
Expected: all are posted, and a person can post the last.
Came: the second shipment is an `id_conflict`, and `resolve` says of such a row that it lacks a step or a reference.
"""

from _money import HEAD, Money
from small_ledger import verdict

MARKED = 74000007005123454316645

c = Money().books()
c.open_in_euros(1)
purchase, other = c.authorize(1, 1000), c.authorize(1, 50)
shipments = [(300, "P01", 71), (600, "P02", MARKED), (100, "P03", 73)]
results = [c.clear(f"{HEAD}1,{amount},978,partial,{purchase},{step},{reference}\n")[1] for amount, step, reference in shipments]
if results != [["matched"]] * 3:
    verdict(False, f"the shipments were {results}")
c.open_in_euros(2)
ended = c.authorize(2, 1000)
c.clear(f"{HEAD}2,300,978,partial,{ended},P01,71\n")
if (final := c.clear(f"{HEAD}2,700,978,purchase,{ended},P02,{MARKED}\n"))[0] or c.paid(2) != 1000:
    verdict(False, f"as the final row it gave {final}")
for amount, reference in (20, 74), (30, MARKED):
    c.clear(f"{HEAD}1,{amount},978,partial,{other},P02,{reference}\n")
code = c.run("resolve", c.only_exception("id_conflict"), "--purchase", other, "--step", "P03").returncode
verdict((code, c.paid(1)) == (0, 1050), f"`resolve` exits with {code}, and {c.paid(1)} of 1050 are posted")
