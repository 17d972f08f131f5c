"""A clearing row of a plain hold without a `step` is posted again once it is corrected, and an equal second shipment never is (CLEAR-1, CLEAR-2).

Each account has a hold of 200 that was placed over HTTP, and a file posts a `partial` row of 100 for each. Then:
  account 1: the row's amount is corrected to 110, and the whole file is run again, as clearing.md says "after a correction".
  account 2: its type is corrected to `purchase`, likewise.
  account 3: the next day's file has the second shipment, also of 100. Rows of plain holds need no reference, and these have none.
The corrected rows keep their acquirer reference number.

Expected: accounts 1 and 2 pay for one shipment (or the correction is an exception). Account 3 pays 200, or has an exception.
Came: they pay 210, 200 and 100. `clear` exits 0 each time, and no exception is open.
--control: each row has a step.
"""

from _common import *
from lib import give_up

c = Ledger(archive=True, **CALM).books()
for account in 1, 2, 3:
    c.open_in_euros(account)
holds = {account: c.hold(account, 200) for account in (1, 2, 3)}
HEADER = "account,hold,amount,type,reference,step\n"


def row(account, amount, kind, reference, step="P01"):
    return f"{account},{holds[account]},{amount},{kind},{reference},{step if CONTROL else ''}\n"


A, B = "74000007005123456789012", "74000007005123456789020"
if c.clear(HEADER + row(1, 100, "partial", A) + row(2, 100, "partial", B) + row(3, 100, "partial", ""))[0]:
    give_up("the first run")
codes = [
    c.clear(HEADER + row(1, 110, "partial", A) + row(2, 100, "purchase", B) + row(3, 100, "partial", ""))[0],
    c.clear(HEADER + row(3, 100, "partial", "", "P02"))[0],
]
paid, cases = [c.paid(account) for account in (1, 2, 3)], c.exceptions()
verdict(
    paid[0] <= 110 and paid[1] == 100 and (paid[2] == 200 or any(it["account"] == 3 for it in cases)),
    f"the accounts owe [110, 100, 200] and have paid {paid}; clear exited {codes}, and {len(cases)} exceptions are open",
)
