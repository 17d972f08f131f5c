"""An unchanged `partial` row without a step is posted a second time once its file also has the hold's final row of that amount (CLEAR-1, CLEAR-6).

A plain hold of 200 is shipped in two halves: a `partial` row of 100, and a final row of 100. Three ordinary stories, one account each:
  1. The final row is malformed (its merchant is not ASCII). The file is run with --skip-errors, that line is corrected, and the whole file is run again.
  2. The file was cut short after the first row. The whole file is then run.
  3. Monday's file has the first row. A file for the whole week has both.
The `partial` row is byte for byte the same in both runs.

Expected: it is `done_before` (or at worst an exception), and each account has paid at most 200.
Came: it is `matched` or `no_hold` again, `clear` exits 0, there is no exception, and each account has paid 300.
--control: the final row is of 99.
"""

from _common import *
from lib import give_up

c, last = Books(), 99 if CONTROL else 100
HEADER = "account,hold,amount,type,reference,merchant\n"
paid, codes = [], []
for account in 1, 2, 3:
    c.open(account)
    hold = c.hold(account, 200)
    part = f"{account},{hold},100,partial,74000000000000000000001,CAFE\n"
    final = f"{account},{hold},{last},purchase,74000000000000000000002,CAFE\n"
    first = c.clear(HEADER + part + final.replace("CAFE", "CAFÉ"), "--skip-errors") if account == 1 else c.clear(HEADER + part)
    if first[0] != 0 or c.paid(account) != 100:
        give_up(f"the first run: {first}")
    codes.append(c.clear(HEADER + (final + part if account == 3 else part + final))[0])
    paid.append(c.paid(account))
verdict(
    all(it == 100 + last for it in paid), f"rows of 100 and {last} took {paid}; clear exited {codes}, and {len(c.exceptions())} exceptions are open"
)
