"""A conflict that a person resolves is posted again by the file in which the network has corrected its step, in either order (CLEAR-1).

Steps: a shipment of 1,000 is posted as P01. Another of 700 says P01 too, and is `id_conflict`. It is resolved with `--new`, and comes again as P02.
On account 2 the corrected file comes first.
Expected: each account pays 1,700. Came: 2,400, every command exits with 0, and nothing is listed.
"""

from leads._common import CALM, Ledger, verdict
from lib import key

c, purchase = Ledger(archive=True, **CALM).books(), key()
row = lambda account, text: c.clear(f"account,life_cycle,currency,type,amount,step,reference\n{account},{purchase},978,{text}\n")[0]
for account in 1, 2:
    c.open_in_euros(account)
    row(account, "partial,1000,P01,74"), row(account, "purchase,700,P01,75")
first, second = (it["key"] for it in c.exceptions())
codes = [c.run("resolve", first, "--new").returncode, row(1, "purchase,700,P02,75")]
codes += [row(2, "purchase,700,P02,75"), c.run("resolve", second, "--new").returncode]
paid = [c.paid(1), c.paid(2)]
verdict((codes, paid) == ([0, 1, 0, 1], [1700, 1700]), f"the commands exit with {codes}, and the accounts have paid {paid} for 1,700")
