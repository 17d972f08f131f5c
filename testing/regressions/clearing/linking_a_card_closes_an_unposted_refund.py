"""Linking a card takes a refund off the list of exceptions, although it was never credited (CLEAR-7).

Steps: a file has two refunds of 100 without a step, under one ID and reference, but with different retrieval numbers. One is credited.
The other is on the account's new card, and is `unknown_card`. That card is linked.
Expected: the exception stays open, since `clear` takes the two for different rows, and calls the second `id_conflict`.
Came: no exception is open, until somebody runs the file again.
--control: the second refund has another reference.
"""

from lib import give_up, key
from purchases._common import CONTROL, Books, verdict

OLD, NEW = 4111111111111111, 5555555555554444
c = Books(crash_after=400)
c.open(1)
refund = key()
text = f"card,hold,amount,type,reference,retrieval_number\n{OLD},{refund},100,refund,74,111\n{NEW},{refund},100,refund,{74 + CONTROL},222\n"
if c.card(OLD, "link", "--account", 1).returncode or c.clear(text)[1] != ["credited", "unknown_card"] or len(c.exceptions()) != 1:
    give_up("the first run")
if c.card(NEW, "link", "--account", 1).returncode:
    give_up("the link")
listed = len(c.exceptions())
code, results = c.clear(text)
verdict(listed == 1, f"after the link {listed} were open, but the same file then gave {results}, with {-c.paid(1)} credited")
