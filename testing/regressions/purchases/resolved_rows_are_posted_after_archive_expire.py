"""After `archive expire`, `clear` posts rows that a person had dismissed or posted elsewhere (CLEAR-1, CLEAR-9, ARCH-10).

  account 1: a row of 700 is the exception `no_account`, and is dismissed. The account is opened later.
  account 2: a row of 55 is `may_be_captured`. The capture's final row of 40 comes, and the first is resolved with --new.
Running the file again then leaves both out, as it should.
  1. `archive expire` removes all changes so far, and with them the two resolutions.
  2. The file is run again, which "is safe at any time". The ledger has memory to spare, and so has not forgotten the IDs.

Expected: the rows are `resolved` or `too_old`, and nothing moves.
Came: both are posted, and `clear` exits 0. Account 1 pays the dismissed 700, and account 2 pays its 55 twice.
--control: nothing is expired.
"""

import time

from _common import *
from lib import give_up, key

c = Books()
c.open(2)
hold = c.hold(2, 100)
c.ok("POST", f"2/holds/{hold}/captures", {"amount": "40"})
HEADER = "account,life_cycle,amount,currency,type,step,reference\n"
text = HEADER + f"1,{key()},700,978,purchase,P01,7400\n2,{hold},55,978,partial,P02,7402\n"
if c.clear(text)[1] != ["no_account", "may_be_captured"] or c.clear(HEADER + f"2,{hold},40,978,purchase,P01,7401\n")[0]:
    give_up("the first runs")
for it in c.exceptions():
    c.resolve(it["key"], "--dismiss" if it["account"] == 1 else "--new")
c.open(1)
if c.clear(text)[0] or [c.paid(1), c.paid(2)] != [0, 95]:
    give_up("the resolutions")
time.sleep(1.1)
before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
c.exceptions()
if not CONTROL:
    c.cli("archive", "expire", "--yes", "--before", before, check=True)
code, results = c.clear(text)
paid = [c.paid(1), c.paid(2)]
verdict(paid == [0, 95], f"the accounts owe [0, 95] and have paid {paid}; clear exited {code} with {results}")
