"""`clear` exits 0 and counts a row as done, although the row is not posted and is an open exception (CLEAR-2, CLEAR-3).

  1. A plain hold has a capture of 40, so its row of 55 is the exception `may_be_captured`.
  2. `resolve KEY --purchase HOLD --step P02` keeps that choice for good, fails for the same reason, and exits 1: the row is a new exception.
  3. The operator does what clearing.md says for `may_be_captured`: reverses the capture, and runs the file again.

Expected: the row is posted, or `clear` exits 1.
Came: `clear` exits 0 with "0 posted, 1 done before, 0 wrong". Nothing is paid, and the exception is still open.
--control: step 2 is left out.
"""

from _common import *
from lib import give_up, key

c = Books()
c.open(1)
hold, capture = c.hold(1, 100), key()
c.ok("POST", f"1/holds/{hold}/captures", {"amount": "40"}, capture)
text = f"account,hold,amount,step,reference\n1,{hold},55,P01,74\n"
if c.clear(text)[1] != ["may_be_captured"]:
    give_up("the row is no exception")
if not CONTROL:
    c.resolve(c.exceptions()[0]["key"], "--purchase", hold, "--step", "P02")
c.ok("POST", "1/reversals", {"id": capture})
(code, results), paid = c.clear(text), c.paid(1)
verdict(code != 0 or paid == 55, f"clear exited {code} with {results}; {paid} of 55 are paid, and {len(c.exceptions())} exceptions are open")
