"""`resolve --dismiss` succeeds, and a run of `clear` that began earlier posts the row seconds later.

Steps: the last row of a file is the exception `no_account`. The account is opened, and the file is run again, slowly. While that run is far from the row, an operator dismisses it.
Expected (CLEAR-9; clearing.md: "nothing is to move", "`clear` leaves the row out from then on"): either the dismissal fails, or the row is not posted.
Came: both commands exit 0. Nothing is paid when `resolve` ends, and 700 afterward. No exception is open, and a further run calls the row `resolved`.
--control: the row is dismissed before the run begins.
"""

import subprocess
import time

from _common import *
from lib import give_up, key

c = Ledger(archive=True, **CALM).books()
c.open_in_euros(2)
text = (
    "account,life_cycle,amount,currency,step,reference\n"
    + "".join(f"2,{key()},1,978,P01,74{n}\n" for n in range(10_000))
    + f"1,{key()},700,978,P01,7500\n"
)
if c.clear(text)[1][-1] != "no_account":
    give_up("no exception")
(case,) = c.exceptions()
c.open_in_euros(1)


def begin():
    c.procs["clear"] = subprocess.Popen(
        [c.bin, "clear", c.dir + "/file1.csv", "--cluster", c.file, "--rate", "600"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


if not CONTROL:
    begin()
    time.sleep(3)
dismissal = c.run("resolve", case["key"], "--dismiss")
then, at = c.paid(1), time.time()
if CONTROL:
    begin()
if then and not dismissal.returncode:
    give_up("the run had reached the row")
code = c.procs["clear"].wait(90)
took = time.time() - at
again = c.clear(text)[1][-1]
verdict(
    dismissal.returncode or c.paid(1) == 0,
    f"--dismiss exited {dismissal.returncode} with {then} paid; {took:.0f} s later `clear` exited {code} with {c.paid(1)} paid; "
    f"{len(c.exceptions())} exceptions are open, and another run says `{again}`",
)
