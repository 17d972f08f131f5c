"""An export marks an account as `frozen`, and a card as `blocked`, in columns that the imports do not use (IMP-3, CARD-3).

Each command must change nothing, even with `--skip-errors`, and print the options with which it takes the file.
"""

import shlex
from pathlib import Path

from books import Books
from small_ledger import CALM, verdict

c = Books(**CALM)
CARD = 4111111111111111


def attempts(text, exists, *command):
    Path(c.dir, "file.csv").write_text(text)
    refused = c.cli(*command, c.dir + "/file.csv", "--skip-errors")
    before = exists()
    taken = c.cli(*command, c.dir + "/file.csv", *shlex.split(refused.stderr.strip().splitlines()[-1]))
    return refused.returncode, before, taken.returncode, exists()


found = [
    attempts("number,balance,limit,frozen,Post Code\n1,500,0,true,75001\n", lambda: c.call("GET", "1")["outcome"] == "ok", "import"),
    attempts(f"card,account,blocked\n{CARD},1,true\n", lambda: "unknown_card" not in c.card(CARD, "show").stdout, "card", "import"),
]
verdict(found == [(1, False, 0, True)] * 2, f"the exit codes, and whether the account and the card existed after each: {found}")
