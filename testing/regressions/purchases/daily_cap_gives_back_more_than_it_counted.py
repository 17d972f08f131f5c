"""A purchase takes more off the day's count than it has given back, so payments pass the daily cap (CORE-17).

Each account has a daily cap of 1,000.
  account 1: a sale of 1,000 is approved. Its advice says 1,500, and its row 1,000 again. All 1,000 that were approved still stand.
  account 2: an event holds 500, and `DELETE /holds/ID` gives that back. Another payment of 1,000 is approved. The first purchase then has
             an advice of 500 and its reversal, which were never counted.

Expected: each has spent 1,000 today, and a further 500 is `over_daily_cap`.
Came: each has spent 500 by its statement, and the further 500 is approved.
--control: there are no advices.
"""

from _common import *
from lib import give_up, key

c = Books()
one, two = key(), key()
for account in 1, 2:
    c.open(account)
    c.ok("PUT", f"{account}/daily-cap", {"cap": "1000"})
event = lambda account, purchase, step, kind, amount: c.call(
    "POST", f"{account}/purchases/{purchase}/events", {"step": step, "class": kind, "amount": str(amount), "currency": 978, "digest": "74" * (kind == "row")}
)
event(1, one, "P01", "request", 1000)
if not CONTROL:
    event(1, one, "P01", "advice", 1500)
event(1, one, "P01", "row", 1000)

event(2, two, "A01", "request", 500)
c.ok("DELETE", f"2/holds/{two}")
c.ok("POST", "2/authorizations", {"amount": "1000"})
if not CONTROL:
    event(2, two, "P01", "advice", 500)
event(2, two, "P01", "reversal", 0)
if [c.paid(1), c.paid(2)] != [1000, 1000]:
    give_up("the purchases")

spent = [int(c.statement(account)["spent_today"]) for account in (1, 2)]
outcomes = [c.call("POST", f"{account}/authorizations", {"amount": "500"})["outcome"] for account in (1, 2)]
verdict(
    outcomes == ["over_daily_cap"] * 2, f"with 1000 approved and standing under a cap of 1000, spent_today was {spent}, and 500 more got {outcomes}"
)
