"""Two different rows of one file are taken for one, and the second is never posted (CLEAR-2, CLEAR-3).

Rows of plain holds need "only `account` and `amount` besides". One file has:
  account 1: two refunds of 50 for one pending refund of 100, with different retrieval numbers and notes. A refund has no `partial` type.
  account 2: two charges of 50 for one hold of 100, likewise, with no type.
clearing.md: without a step, "only being in one file shows that two shipments of a hold with one amount are two".

Expected: both are posted, or the second is an exception, as it is if its amount differs.
Came: the second is `done_before`, `clear` exits 0, no exception is open, and 50 of each 100 are never posted.
--control: the second rows are of 49.
"""

from _common import *
from lib import key

c, second = Books(), 49 if CONTROL else 50
c.open(1)
c.open(2)
pending, hold = key(), c.hold(2, 100)
c.ok("POST", "1/pending-refunds", {"amount": "100"}, pending)
code, results = c.clear(
    "account,hold,amount,type,retrieval_number,note\n"
    f"1,{pending},50,refund,700100000001,left shoe\n1,{pending},{second},refund,700100000002,right shoe\n"
    f"2,{hold},50,,700100000003,first night\n2,{hold},{second},,700100000004,second night\n"
)
moved, left = [-c.paid(1), c.paid(2)], sum(it["amount"] for it in c.exceptions())
verdict(
    sum(moved) + left == 2 * (50 + second),
    f"rows of 50 and {second} moved {moved}, and open exceptions have {left}; clear exited {code} with {results}",
)
