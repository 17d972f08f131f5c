"""A row in another format stands above the header of a sound clearing file (CLEAR-2, IMP-6).

Each such file must be refused. A title with a date must pass, and so must one with other digits once the operator has named it.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
purchase = key()
ROWS = [
    f"purchase:1:4600:978:{purchase}:P01:74",
    f'{{"account":1,"amount":4600,"life_cycle":"{purchase}"}}',
    f"0000000001000000004600978{purchase}P01",
    f"1 46.00 EUR {purchase} P01 R74",
    f"<row account='1' amount='4600' life_cycle='{purchase}'/>",
    "Ada 1 46.00",
]


def clear(first_line, *options):
    return c.clear(f"{first_line}\naccount,amount,currency,life_cycle,step,reference\n1,1,978,{key()},P01,9\n", *options)[0]


found = [clear(it) for it in ROWS], [clear("Monday, January 10, 2027"), clear("Page 1 of 3", "--ignore-line=1")], c.paid(1)
verdict(found == ([1] * len(ROWS), [0, 0], 2), f"the exit codes below rows and below titles, and what the account paid: {found}")
