"""Dismissing a row's copy on another unknown card also drops the row that nobody dismissed (CLEAR-2, CLEAR-8).

Steps: a file has one `partial` row of 100 with the reference 74 twice, on two cards that are not linked. Both are listed, each with its
own key. One is dismissed as the copy. Both cards are linked to their account, and the same file is run again.
Expected: the other row is posted, as under release 0.3, or is an exception that a person can still post.
Came: both are `resolved`, `clear` exits with 0, and nothing is paid. `resolve --new` says that the open one "has been resolved with --dismiss".
--control: the dismissed row's card is not linked.
"""

from lib import give_up
from purchases._common import CONTROL, Books, verdict

CARDS = 4111111111111111, 5555555555554444
c = Books(crash_after=400)
c.open(1)
hold = c.hold(1, 400)
head, (row, copy) = "card,hold,amount,type,step,reference\n", (f"{card},{hold},100,partial,P01,74\n" for card in CARDS)
if c.clear(head + row + copy)[1] != ["unknown_card"] * 2 or len(c.exceptions()) != 2:
    give_up("the first run")
with open(f"{c.dir}/file1.csv.report") as report:
    if c.resolve(report.read().split(",")[-1].strip(), "--dismiss"):
        give_up("the dismissal")
if any(c.card(card, "link", "--account", 1).returncode for card in CARDS[: 1 if CONTROL else 2]):
    give_up("the links")
code, results = c.clear(head + row + copy)
for listed in c.exceptions():
    c.resolve(listed["key"], *(["--purchase", hold, "--step", "P02"] if listed["reason"] == "id_conflict" else ["--new"]))
verdict(c.paid(1) == 100, f"the file gave {results} and exit code {code}; {c.paid(1)} are paid for 100, and {len(c.exceptions())} are open")
