"""`resolve` posts a row that is already posted, because it judges by an archive that it knows to be behind (CLEAR-1, CLEAR-9).

A plain hold of 100 has a capture of 40. Its row says 55, and is the exception `may_be_captured`.
  1. The archiver is killed.
  2. One operator does what clearing.md says: reverses the capture, and runs the file again. The row is posted, with exit 0.
  3. Another, whose list still has the exception, gives it a free step of its hold with `resolve`.
  4. The archiver is started again 15 s later, while that command runs.

Expected: the account pays 55.
Came: it pays 110. `resolve` warns that the archive is behind, goes on, and exits 0 with "has been applied once".
--control: the archiver is not killed, and `resolve` refuses.
"""

import threading

from _common import *
from lib import give_up, key

c = Books()
c.open(1)
hold, capture = c.hold(1, 100), key()
c.ok("POST", f"1/holds/{hold}/captures", {"amount": "40"}, capture)
FILE = f"account,hold,amount,type,step,reference\n1,{hold},55,partial,P02,7402\n"
if c.clear(FILE)[1] != ["may_be_captured"]:
    give_up("the row is no exception")
[case] = c.exceptions()
if not CONTROL:
    c.kill("archive")
if c.cli("reverse", "--account", 1, "--id", capture).returncode or c.clear(FILE)[0] or c.paid(1) != 55:
    give_up("the row was not posted")
later = threading.Timer(0 if CONTROL else 15, lambda: CONTROL or c.start("archive"))
later.start()
code = c.resolve(case["key"], "--purchase", hold, "--step", "P03")
later.join()
verdict(c.paid(1) != 55, f"one row of 55 took {c.paid(1)}; resolve exited {code}, and {len(c.exceptions())} exceptions are open")
