"""A transfer breaks off within the last line of a file for `card import`, so that the account 10015 reads 1001 (CARD-2, IMP-3).

Nothing may be linked, even with --skip-errors, and the refusal must show the row without its card's number. Nor may anything be linked from a file
that gives one card to two accounts. The whole file is imported afterward. The card must then debit its own account.
"""

from pathlib import Path

from books import Books
from lib import Iso, key
from small_ledger import CALM, verdict, words

FIRST, CARD = "4000000000000002", "4000000000000010"
c = Books(**CALM)
c.open(1001)
c.open(10015)
whole, path = f"card,account\n{FIRST},1001\n{CARD},10015\n", Path(c.dir, "cards.csv")


def run(text, *options):
    path.write_text(text)
    ran = c.cli("card", "import", path, *options)
    print("card import ->", ran.returncode, words(ran))
    return ran.returncode, words(ran)


for text, options, shown in (whole[:-2], ["--skip-errors"], "############0010,1001 Compare"), (whole + f"{CARD},1001\n", [], "2 wrong"):
    code, said = run(text, *options)
    if code != 1 or shown not in said or CARD in said or c.card(FIRST, "show").returncode == 0:
        verdict(False, f"a doubtful file gave {code}, or a card was linked: {said}")
code, said = run(whole)
answer = Iso(c).ask("0200", {2: CARD, 3: "000000", 4: "000000002500", 11: "000001", 49: "978", 62: key() + "P01"})[39]
found = code, "2 linked" in said, answer, c.paid(10015), c.paid(1001)
verdict(found == (0, True, "00", 2500, 0), f"the import, the payment, what its account paid and what the other paid: {found}")
