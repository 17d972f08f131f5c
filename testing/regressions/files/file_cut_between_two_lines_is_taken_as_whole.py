"""A clearing file of two rows has lost its second, and the operator gives no `--total` (CLEAR-2).

The exit code 0 should mean that the whole of the sender's file is posted.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
lines = ["account,amount,currency,life_cycle,step,reference\n", f"1,700,978,{key()},P01,7401\n", f"1,300,978,{key()},P01,7402\n"]
code, _ = c.clear("".join(lines[:-1]))
verdict(code != 0, f"`clear` exited with {code}, and has posted {c.paid(1)} of 1,000")
