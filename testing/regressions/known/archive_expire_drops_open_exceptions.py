"""`archive expire` removes open exceptions without a word, and they can then be neither listed nor resolved (CLEAR-7, CLEAR-9).

Steps: a clearing row of 700 is the exception `id_conflict`, and waits for the network's answer. The routine `archive expire --before T` runs,
with a later T.

Expected: the command refuses or says that an exception is open, or the exception stays listed, and `resolve` can post it.
Came: it exits 0 and says nothing of it. `exceptions` lists none, `resolve KEY --new` fails, and the 700 are never posted.
--control: nothing is expired.
"""

import time

from _common import *
from lib import give_up, key

c = Ledger(archive=True, **CALM).books()
c.open_in_euros(1)
purchase = key()
HEADER = "account,life_cycle,amount,currency,type,step,reference\n"
if c.clear(HEADER + f"1,{purchase},50,978,purchase,P01,7400\n")[0]:
    give_up("the first row")
if c.clear(HEADER + f"1,{purchase},700,978,purchase,P01,7401\n")[1] != ["id_conflict"]:
    give_up("no exception")
(case,) = c.exceptions()
time.sleep(1.1)
before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
c.exceptions()
if not CONTROL:
    expire = c.run("archive", "expire", "--yes", "--before", before)
    if "exception" in words(expire):
        verdict(True, "`archive expire` spoke of the open exception")
    if expire.returncode:
        give_up("`archive expire` failed")
listed = c.exceptions()
c.run("exceptions")
resolved = c.run("resolve", case["key"], "--new")
verdict(
    len(listed) == 1 and c.paid(1) == 750,
    f"1 exception was open, and {len(listed)} are listed; `resolve` exited {resolved.returncode}; of 750 the account has paid {c.paid(1)}",
)
