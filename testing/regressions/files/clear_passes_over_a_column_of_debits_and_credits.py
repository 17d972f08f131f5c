"""A clearing file has no `type`, and marks a credit in a column `debit_credit`, or a row's reversal in a column `reversal` (CLEAR-2, IMP-3).

Each file must be refused whole. One whose unused column the operator has named must be posted.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)


def clear(column, ids, marks, *options):
    rows = "".join(f"1,800,978,{purchase},P01,7401,{mark}\n" for purchase, mark in zip(ids, marks))
    return c.clear(f"account,amount,currency,life_cycle,step,reference,{column}\n{rows}", *options)[0], c.paid(1)


found = [
    clear("debit_credit", [key(), key()], "DC"),
    clear("reversal", [key()] * 2, ["", "R"], "--ignore-column", "town"),
    clear("Town", [key(), key()], ["Paris", "Lyon"], "--ignore-column", "town"),
]
verdict(found == [(1, 0), (1, 0), (0, 1600)], f"each exit code, and what the account had paid then: {found}")
