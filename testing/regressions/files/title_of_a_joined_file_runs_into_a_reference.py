"""A clearing file lacks its last line ending, and one with a title is appended. Later the network corrects the first row's step (CLEAR-2, IMP-3).

The title has run into that row's reference. Whether or not the joined file is refused, the row must be paid once.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
c.open(2)
HEADER, purchase = "account,amount,currency,life_cycle,step,reference", key()

c.clear(f"{HEADER}\n1,10,978,{purchase},P01,7401" + f"Tuesday\n{HEADER}\n2,20,978,{key()},P01,7402\n")
c.clear(f"{HEADER}\n1,10,978,{purchase},P02,7401\n")
verdict(c.paid(1) == 10, f"the account has paid {c.paid(1)} for a row of 10")
