"""A spreadsheet has cut the numbers of a clearing file to 15 digits, so each account is its neighbour (IMP-3, CLEAR-2).

That file must be refused, even with the right total, and the original must then be posted once. Rounded files of accounts and of cards
must be refused too, unless the operator says that the numbers are right.
"""

from pathlib import Path

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
FIRST = 9001000000001000
buyers, neighbours = [FIRST + 3, FIRST + 16, FIRST + 29], [FIRST, FIRST + 10, FIRST + 20]


def rounded(number):
    return str(number)[:15].ljust(len(str(number)), "0")


def run(text, *command):
    path = Path(c.dir, key() + ".csv")
    path.write_text(text)
    return c.cli(*command, path).returncode


def accounts(numbers, *options):
    return run("number,balance,limit,currency\n" + "".join(f"{it},100000,0,978\n" for it in numbers), "import", *options)


opened = [accounts(buyers), accounts(neighbours), accounts(neighbours, "--numbers-are-not-rounded")]
linked = run(f"card,account\n4111111111111111,{FIRST}\n5555555555554444,{FIRST + 10}\n", "card", "import")
purchases = [(account, key(), 74000007005123456789012 + 8 * n) for n, account in enumerate(buyers)]
cleared = []
for spell in rounded, str:
    rows = "".join(f"{spell(account)},1000,978,purchase,{purchase},P01,{spell(reference)}\n" for account, purchase, reference in purchases)
    cleared.append(c.clear("account,amount,currency,type,life_cycle,step,reference\n" + rows, "--total", "3000")[0])
found = opened, linked, cleared, [c.paid(it) for it in buyers + neighbours]
verdict(found == ([0, 1, 0], 1, [1, 0], [1000] * 3 + [0] * 3), f"the exit codes, and what the buyers and their neighbours paid: {found}")
