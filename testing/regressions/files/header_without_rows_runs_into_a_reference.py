"""A clearing file lacks its last line ending, and one with semicolons and no rows is appended. Later the network corrects a step (CLEAR-2, IMP-3).

The whole second header has run into the row's reference. Whether or not the joined file is refused, the row must be paid once.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
HEADER, purchase = "account,amount,currency,life_cycle,step,reference", key()

c.clear(f"{HEADER}\n1,10,978,{purchase},P01,7401" + HEADER.replace(",", ";") + "\n")
c.clear(f"{HEADER}\n1,10,978,{purchase},P02,7401\n")
verdict(c.paid(1) == 10, f"the account has paid {c.paid(1)} for a row of 10")
