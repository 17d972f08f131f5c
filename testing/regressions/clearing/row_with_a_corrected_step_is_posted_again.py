"""A row whose step is corrected is posted again, although it has the same ID, reference and amount (CLEAR-1).

Steps: `clear` posts a row of 700 as P02. The corrected file has it as P01.
Expected: the exception `id_conflict`. Came: both runs exit with 0, 1,400 are paid, and nothing is listed.
--control: the second file keeps the step.
"""

from leads._common import CALM, CONTROL, Ledger, verdict
from lib import key

c, purchase = Ledger(archive=True, **CALM).books(), key()
c.open_in_euros(1)
row = lambda text: c.clear(f"account,life_cycle,currency,type,amount,step,reference\n1,{purchase},978,{text}\n")[0]
codes = [row("purchase,700,P02,74"), row(f"purchase,700,{'P02' if CONTROL else 'P01'},74")]
verdict((codes, c.paid(1)) == ([0, int(not CONTROL)], 700), f"`clear` exits with {codes}, {c.paid(1)} are paid for 700, and {len(c.exceptions())} exceptions are listed")
