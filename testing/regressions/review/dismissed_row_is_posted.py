"""A row that was dismissed is posted when it comes again (CLEAR-9, CLEAR-2).

A plain hold of 100 has a capture of 40. A row of 55 is the exception `may_be_captured`, and an operator dismisses it.
The capture's own row then comes. The dismissed row comes once more:
  account 1: its file is run again, exported with the optional column `currency`. To the ledger that is the same row;
  account 2: the connector that sent it over HTTP repeats it, byte for byte.

Expected: "nothing is to move", "for good". Each account pays 40.
Came: each pays 95, with exit 0 and no exception. `resolve --dismiss`, repeated, still says that no money has moved.
--control: the file is run again as it was, and nothing is repeated over HTTP.
"""

from _common import *
from lib import give_up

c = Books()
HEADER = "account,hold,amount,type,step,reference"
for account in 1, 2:
    c.open(account)
holds = {account: c.hold(account, 100) for account in (1, 2)}
for account, hold in holds.items():
    c.ok("POST", f"{account}/holds/{hold}/captures", {"amount": "40"})
line = f"1,{holds[1]},55,partial,P02,7402"
send = lambda: c.call(
    "POST", f"2/purchases/{holds[2]}/events", {"step": "P02", "class": "row", "amount": "55", "currency": 978, "keep_hold": True, "digest": "7402"}
)["outcome"]
if c.clear(f"{HEADER}\n{line}\n")[1] + [send()] != ["may_be_captured"] * 2:
    give_up("the rows are no exceptions")
keys = [it["key"] for it in c.exceptions()]
if [c.resolve(it, "--dismiss") for it in keys] != [0, 0]:
    give_up("they were not dismissed")
if c.clear(HEADER + "".join(f"\n{account},{hold},40,purchase,P01,7401" for account, hold in holds.items()) + "\n")[0]:
    give_up("the final rows")
code, _ = c.clear(f"{HEADER}\n{line}\n" if CONTROL else f"{HEADER},currency\n{line},978\n")
answer = None if CONTROL else send()
for it in keys:
    c.resolve(it, "--dismiss")
paid = [c.paid(1), c.paid(2)]
verdict(
    paid != [40, 40],
    f"a row of 40 and a dismissed one of 55 took {paid}; clear exited {code}, the repeat got {answer}, and {len(c.exceptions())} exceptions are open",
)
