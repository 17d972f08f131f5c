"""`resolve` says that it has applied a shipment, and closes its exception, but nothing is posted (CLEAR-2, CLEAR-9).

A plain hold of 400 is shipped in equal parts of 100, one a day. Each row has its own reference, and all say P01.
  1. Monday's row is posted.
  2. Tuesday's is the exception `id_conflict`, and is resolved with `--purchase HOLD --step P02`, as clearing.md says.
  3. Wednesday's is an exception too. Its operator does not know of Tuesday's choice, and also gives `--step P02`.

Expected: "If the chosen purchase does not take the event, that is a new exception", or the choice is refused. So either 300 are paid, or an exception is open.
Came: `resolve` exits 0 with "has been applied once", the exception is closed for good, `clear` calls the row `resolved` and exits 0, and only 200 are paid.
--control: Wednesday's row is given P03.
"""

from _common import *
from lib import give_up

c = Books()
c.open(1)
hold = c.hold(1, 400)
day = lambda n, name: f"account,hold,amount,type,step,reference,merchant\n1,{hold},100,partial,P01,740{n},{name}\n"
if c.clear(day(1, "Monday"))[0]:
    give_up("Monday")
for text, step in (day(2, "Tuesday"), "P02"), (day(3, "Wednesday"), "P03" if CONTROL else "P02"):
    if c.clear(text)[1] != ["id_conflict"]:
        give_up("the row is no exception")
    code = c.resolve(c.exceptions()[0]["key"], "--purchase", hold, "--step", step)
again, paid, left = c.clear(text), c.paid(1), len(c.exceptions())
verdict(paid + 100 * left == 300, f"three rows of 100 took {paid}, and {left} exceptions are open; resolve exited {code}, and clear then {again}")
