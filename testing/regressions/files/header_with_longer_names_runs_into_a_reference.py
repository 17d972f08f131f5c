"""A file without its last line ending is joined with one that has only the header `account_number;amount_cents`.

The header becomes a part of the last reference. The row must not be paid again when it comes with a corrected step.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

HEADER = "account,amount,currency,life_cycle,step,reference\n"

c = Books(**CALM)
c.open(1)
purchase = key()
c.clear(HEADER + f"1,700,978,{purchase},P01,7401" + "account_number;amount_cents\n")
c.clear(HEADER + f"1,700,978,{purchase},P02,7401\n")
verdict(c.paid(1) == 700, f"a row of 700 took {c.paid(1)}")
