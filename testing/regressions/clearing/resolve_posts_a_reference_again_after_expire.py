"""After `archive expire`, `resolve` posts a row whose reference has been posted, although the archive still has that posting (CLEAR-1, CLEAR-10).

Steps: a purchase is authorized, and later cleared. The row comes again under the step P02, and is the exception `id_conflict`. `archive expire`
removes the authorization, and keeps the posted row. A person then gives the exception to another purchase, and insists.
Expected: every attempt exits with 1, and the exception can be dismissed.
Came: exit code 0 at the first attempt, and the cardholder has paid 1,400 for 700.
"""

import time

from _money import FORGETFUL, HEAD, REFERENCE, Money
from lib import give_up
from small_ledger import need, verdict

c = Money(**FORGETFUL).with_false_clocks().books()
c.open_in_euros(1)
purchase = c.authorize(1)
between = c.next_second()
# The other purchase must begin over a minute after what expires.
c.set_clocks(600)
time.sleep(2)
need("the time was not accepted", lambda: c.cli("recover", "accept-time", "--clocks-are-right").returncode == 0)
other = c.authorize(1)
file = f"{HEAD}1,700,978,purchase,{purchase},{{}},{REFERENCE}\n"
if [c.clear(file.format(step))[1] for step in ("P01", "P02")] != [["matched"], ["id_conflict"]]:
    give_up("the rows")
c.forget()
c.run("archive", "expire", "--yes", "--before", between, check=True)
if c.clear(file.format("P01"))[1] != ["done_before"]:
    give_up("the archive no longer shows the posted row")
listed = c.only_exception("id_conflict")
choices = [["--purchase", other, "--step", "P01"]] * 2 + [["--new"], ["--dismiss"]]
codes = [c.run("resolve", listed, *choice).returncode for choice in choices]
verdict((codes, c.paid(1)) == ([1, 1, 1, 0], 700), f"`resolve` exits with {codes}, and the account has paid {c.paid(1)} for one reference of 700")
