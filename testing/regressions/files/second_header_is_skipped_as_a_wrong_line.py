"""Two files of accounts are joined, the second has its columns in another order, and the operator gives `--skip-errors` (IMP-3).

Once the first file lacks its last line ending, and once the second header shares no name with the first.
No balance may be taken for an account's number.
"""

from pathlib import Path

from books import Books
from small_ledger import CALM, verdict

c = Books(**CALM)


def outcome_after(text, balance):
    path = Path(c.dir, f"joined{balance}.csv")
    path.write_text(text)
    c.cli("import", str(path), "--skip-errors")
    return c.call("GET", str(balance))["outcome"]


found = [
    outcome_after("number,balance,limit\n7,500,0balance,number,limit\n600,8,0\n", 600),
    outcome_after("number,balance,limit\n17,500,0\nopening_balance,account,credit_limit\n601,18,0\n", 601),
]
verdict(found == ["unknown_account"] * 2, f"reads of the accounts 600 and 601, which are balances, said {found}")
