"""A short first part whose fields are set off by spaces, or written as ="700", is joined with a sound file (CLEAR-2).

Its rows stand above the only header that the reader knows. Without `--skip-errors`, exit code 0 must mean that they were posted too.
"""

from books import Books
from lib import key
from small_ledger import CALM, verdict

HEADER = "account,amount,currency,life_cycle,step,reference\n"

c = Books(**CALM)
seen = []
for account, spell in enumerate([" ".join, lambda fields: ";".join(f'="{it}"' for it in fields)], 2):
    c.open(account)
    c.open(10 + account)
    first = spell([str(account), "700", "978", key(), "P01", "7401"]) + "\n"
    seen.append((c.clear(first + HEADER + f"{10 + account},20,978,{key()},P01,7402\n")[0], c.paid(account)))
verdict(all(code != 0 or paid == 700 for code, paid in seen), f"the exit codes, and what was taken for rows of 700: {seen}")
