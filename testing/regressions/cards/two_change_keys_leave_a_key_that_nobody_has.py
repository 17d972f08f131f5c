"""Two runs of `card change-key` on one file leave the ledger with a key that no file has (CARD-4, CARD-2).

Steps: a card is linked. Two `card change-key` are started at the same moment, up to six times. No fault is injected.
Then another card is linked with the file that they have left.
Expected: one command waits for the other or is refused, and the file has every key of the ledger.
Came: one command has written over the other's key. No card can be linked any more, and `change-key` refuses too.
--control: the two commands run one after the other.
"""

import subprocess

from _operating import CONTROL, Ledger, opening, verdict, words
from lib import give_up

c = Ledger(card_key="card.key").up(0)
c.ask(*opening(1, 1000))
if c.card(4111111111111111, "link", "--account", 1).returncode:
    give_up("the first card was not linked")
for turn in range(6):
    runs = []
    for _ in range(2):
        command = [c.bin, "card", "change-key", "--cluster", c.file]
        runs.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        if CONTROL:
            runs[-1].wait()
    codes = [run.wait() for run in runs]
    link = c.card(5105105105105100 + turn, "link", "--account", 1)
    print("the two commands exit with", codes, "and the next link with", link.returncode)
    if "wrong_card_key" in words(link):
        again = c.run("card", "change-key")
        verdict(False, f"the only key file is refused as `wrong_card_key` for good, and a further `change-key` exits with {again.returncode}")
    if link.returncode:
        give_up(words(link))
verdict(True, "cards can still be linked")
