"""`resolve` posts two versions of one row with a step, although nothing was dismissed (CLEAR-1).

Steps: a shipment of 1,000 is posted as P01. Another of 700 is P01 too, and so is its correction to 720, with the same reference. Both get `--new`.
Expected: the second `resolve` exits with 1. Came: both exit with 0, 2,420 are paid, and nothing is listed.
--control: there is no correction.
"""

from leads._common import CALM, CONTROL, Ledger, verdict
from lib import key

c, purchase = Ledger(archive=True, **CALM).books(), key()
c.open_in_euros(1)
row = lambda text: c.clear(f"account,life_cycle,currency,type,amount,step,reference\n1,{purchase},978,{text}\n")[0]
row("partial,1000,P01,74"), row("purchase,700,P01,75"), row(f"purchase,{700 if CONTROL else 720},P01,75")
codes = [c.run("resolve", it["key"], "--new").returncode for it in c.exceptions()]
verdict((codes, c.paid(1)) == ([0] if CONTROL else [0, 1], 1700), f"`resolve` exits with {codes}, {c.paid(1)} are paid for 1,700, and {len(c.exceptions())} exceptions are listed")
