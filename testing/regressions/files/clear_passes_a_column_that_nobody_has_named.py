"""A clearing file without `type` marks a credit in a column that `clear` does not use, and that the operator has not named (CLEAR-2, IMP-3).

One file has the columns `#` and `+/-`, of which only the first is named. The other has `note`, which only release 0.4 used.
Each must be refused whole, and posted once every such column is named.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)


def clear(columns, values, *ignored):
    text = f"account,amount,currency,life_cycle,step,reference,{columns}\n1,800,978,{key()},P01,7401,{values}\n"
    return c.clear(text, *(f"--ignore-column={it}" for it in ignored))[0], c.paid(1)


found = [clear("#,+/-", "1,-", "#"), clear("note", "REFUND"), clear("#,+/-,note", "1,+,thanks", "#", "+/-", "note")]
verdict(found == [(1, 0), (1, 0), (0, 800)], f"each exit code, and what the account had paid then: {found}")
