"""Two operators resolve one exception at the same time, and both post it (CLEAR-9).

  1. A plain hold of 100 has a capture of 40. The row of another shipment of 55 (P02) comes first, and is the exception `may_be_captured`.
  2. The capture's own final row comes.
  3. One operator gives `resolve KEY --purchase HOLD --step P02`, the row's own ID and step. Another gives `resolve KEY --new` at the same time.

Expected: "The ledger keeps the first choice for good, so two operators cannot post twice." One is refused, and 95 are paid.
Came: both exit 0 with "has been applied once", and 150 are paid. The first of the two choices is never written to the ledger.
--control: the second operator begins after the first has ended.
"""

from concurrent.futures import ThreadPoolExecutor

from _common import *
from lib import give_up

c = Books()
c.open(1)
hold = c.hold(1, 100)
c.ok("POST", f"1/holds/{hold}/captures", {"amount": "40"})
HEADER = "account,hold,amount,type,step,reference\n"
if c.clear(HEADER + f"1,{hold},55,partial,P02,7402\n")[1] != ["may_be_captured"]:
    give_up("the row is no exception")
if c.clear(HEADER + f"1,{hold},40,purchase,P01,7401\n")[0]:
    give_up("the final row")
exception = c.exceptions()[0]["key"]
with ThreadPoolExecutor(1 if CONTROL else 2) as operators:
    codes = list(operators.map(lambda choice: c.resolve(exception, *choice), [("--purchase", hold, "--step", "P02"), ("--new",)]))
verdict(c.paid(1) == 95, f"rows of 40 and 55 took {c.paid(1)}; the two commands exited {codes}")
