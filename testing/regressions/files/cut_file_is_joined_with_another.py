"""A file was cut within its last row, and one with its columns in another order is appended. The operator gives `--skip-errors` (CLEAR-2, IMP-3).

The second header has run into a row that lacks some fields. The rows below it must not be read by the first header.
"""

from pathlib import Path

from books import Books
from lib import key
from small_ledger import CALM, verdict

c = Books(**CALM)
for account in (1, 13, 14):
    c.open(account)
REST = "currency,life_cycle,step,reference"


def skip_errors(text, *command):
    Path(c.dir, "joined.csv").write_text(text)
    c.cli(*command, c.dir + "/joined.csv", "--skip-errors")


c.clear(f"account,amount,{REST}\n1,10,978,01a2" + f"amount,account,{REST}\n13,14,978,{key()},P01,7402\n", "--skip-errors")
skip_errors("number,balance,limit\n7,5" + "balance,number,limit\n600,8,0\n", "import")
skip_errors("card,account,name\n4111111111111111,1" + "card,branch,account\n5555555555554444,13,14\n", "card", "import")
wrong = {
    "an amount was taken for an account": c.paid(13) != 0,
    "a balance was taken for an account": c.call("GET", "600")["outcome"] != "unknown_account",
    "a card was linked to a branch": "account 13" in " ".join(c.card(5555555555554444, "show").stdout.split()),
}
verdict(not any(wrong.values()), f"{wrong}")
