"""Two files are joined, and the second has its columns in another order. The operator gives `--skip-errors` (CLEAR-2, IMP-3).

Its header is no wrong line that can be given up, as the rows below it would go to other accounts. Each command must change nothing.
So must one whose second header is only spelled otherwise, as a title may have run into the row above it.
"""

from pathlib import Path

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
c.open(1)
c.open(100)
REST = "currency,life_cycle,step,reference"


def clear(second_header, second_row, *options):
    text = f"account,amount,{REST}\n1,10,978,{key()},P01,7401\n{second_header},{REST}\n{second_row},978,{key()},P01,7402\n"
    return c.clear(text, *options)[0], c.paid(1), c.paid(100)


def skip_errors(text, *command):
    Path(c.dir, "joined.csv").write_text(text)
    return c.cli(*command, c.dir + "/joined.csv", "--skip-errors").returncode


found = [
    clear("amount,account", "100,1", "--skip-errors"),
    clear("\ufeffAccount,Amount", "1,100"),
    (skip_errors("number,balance,limit\n7,500,0\nbalance,number,limit\n500,8,0\n", "import"), c.call("GET", "500")["outcome"]),
    skip_errors("card,account\n4111111111111111,1\ncard,branch\n5555555555554444,100\n", "card", "import"),
    "unknown_card" in c.card(5555555555554444, "show").stdout,
]
verdict(found == [(1, 0, 0), (1, 0, 0), (1, "unknown_account"), 1, True], f"the exit codes and the ledger were {found}")
