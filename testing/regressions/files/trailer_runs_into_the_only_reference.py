"""A clearing file of one row lacks its line ending, and a trailer is appended. Later the network corrects the row's step (CLEAR-1).

The trailer has run into the reference, and no other row shows how a reference should look. The row must be paid once.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
HEADER, purchase = "account,amount,currency,life_cycle,step,reference\n", key()
c.clear(f"{HEADER}1,700,978,{purchase},P01,7401" + "END\n")
c.clear(f"{HEADER}1,700,978,{purchase},P02,7401\n")
verdict(c.paid(1) == 700, f"a row of 700 took {c.paid(1)}")
