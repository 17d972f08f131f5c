"""Two clearing files without `type` are joined. The first has the column `#`, which the operator names, and the second `+/-` (CLEAR-2, IMP-3).

Nobody has named `+/-`, which marks a credit, so the file must be refused whole.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
HEADER = "account,amount,currency,life_cycle,step,reference"

text = f"{HEADER},#\n1,10,978,{key()},P01,7401,1\n{HEADER},+/-\n1,800,978,{key()},P01,7402,-\n"
found = c.clear(text, "--ignore-column=#")[0], c.paid(1)
verdict(found == (1, 0), f"the exit code, and what the account had paid: {found}")
