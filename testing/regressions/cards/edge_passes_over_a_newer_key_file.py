"""An edge does not take up a newer key file that is not the very newest, and refuses cards whose key is in that file.

Steps: the edge has a copy with key 1. The key is changed, a card is linked, and the file is copied to the edge. The key is changed again, and
before that copy arrives the card pays.
Expected (CARD-4, CARD-5): an outdated file serves the older cards, as in release 0.3.
Came: `wrong_card_key`, until the newest file comes or the edge restarts.
Control: no second change.
"""

import shutil
import time

from _operating import CONTROL, Ledger, verdict
from lib import Iso, f7, key

c = Ledger(card_key="card.key")
c.cli("card", "new-key", c.dir + "/card.key")
c.up(edges=0).whole()
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
c.card(4111111111111111, "link", "--account", 1).check_returncode()
c.start("edge0", "--card-key", shutil.copy(c.dir + "/card.key", c.dir + "/edge.key"))
time.sleep(2)
c.run("card", "change-key", check=True)
c.card(5555555555554444, "link", "--account", 1).check_returncode()
shutil.copy(c.dir + "/card.key", c.dir + "/edge.key")
if not CONTROL:
    c.run("card", "change-key", check=True)
link, said = Iso(c), []
for n in range(3):
    fields = {2: "5555555555554444", 3: "000000", 4: f"{5:012}", 7: f7(), 11: f"{n + 1:06}", 49: "978", 62: key() + "P01"}
    reply = link.ask("0200", fields)
    said.append((reply[39], reply.get(44)))
    time.sleep(1)
verdict(said[-1][0] == "00", f"its payments got {said}")
