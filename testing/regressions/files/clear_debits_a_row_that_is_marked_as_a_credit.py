"""A clearing file has `type` for the kind of transaction, and `debit_credit` for its direction (IMP-3, CLEAR-2, CLEAR-5).

It must be refused, even with the right total. One with only debits must be posted once the column is named.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
debit = f"account,amount,currency,type,life_cycle,step,reference,debit_credit\n1,1000,978,purchase,{key()},P01,R1,D\n"
credit = f"1,400,978,purchase,{key()},P01,R2,C\n"
found = [(c.clear(debit + credit, "--total", "1400")[0], c.paid(1)), (c.clear(debit, "--ignore-column=debit_credit")[0], c.paid(1))]
verdict(found == [(1, 0), (0, 1000)], f"each exit code, and what the account had paid then: {found}")
