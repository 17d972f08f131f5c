"""A row that named another customer's account is posted again once that is corrected (CLEAR-1).

Steps: account 1 has a hold of 700. Its row names account 2, which has never had that hold. The corrected file names account 1.
Expected: the first run lists `no_such_hold`, and only account 1 pays. Came: both exit with 0, each account has paid 700, and nothing is listed.
--control: the first file names account 1 too.
"""

from leads._common import CALM, CONTROL, Ledger, verdict

c = Ledger(archive=True, **CALM).books()
c.open_in_euros(1)
c.open_in_euros(2)
hold = c.hold(1, 700)
codes = [c.clear(f"account,hold,amount,step,reference\n{it},{hold},700,P01,74\n")[0] for it in (1 if CONTROL else 2, 1)]
paid, listed = [c.paid(1), c.paid(2)], [it["reason"] for it in c.exceptions()]
verdict((paid, listed) == ([700, 0], [] if CONTROL else ["no_such_hold"]), f"`clear` exits with {codes}, the accounts have paid {paid}, and {listed} are listed")
