"""A transfer breaks off within the last line of a clearing file (CLEAR-2, CLEAR-5).

One file loses the type `refund`, although `--total` is given. In another the amount is last, and loses a digit. Neither may post anything. Each is then
run whole but for its last line ending, with its total, and the account must end 2,500 richer.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
total, found = ["--total", "2500"], []
for account, whole, lost, options in [
    (1, f"account,amount,currency,life_cycle,step,reference,type\n1,2500,978,{key()},P01,7401,refund", "refund", total),
    (2, f"account,currency,life_cycle,step,reference,type,amount\n2,978,{key()},P01,7402,refund,2500", "0", []),
]:
    c.open(account)
    found.append((c.clear(whole.removesuffix(lost), *options), c.paid(account), c.clear(whole, *total), c.paid(account)))
verdict(found == [((1, []), 0, (0, ["credited"]), -2500)] * 2, f"each run, and what the account had paid after it: {found}")
