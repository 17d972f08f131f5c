"""A `card import` that is under way links cards under a key that has been changed, so one card leads to two accounts (CARD-2, CARD-3, CARD-5).

Steps: `card import --rate 100` links 1,000 cards to account 1. It is stopped once its first card is linked. The key is changed, and `card link` gives the
file's last card to account 2. The import goes on, and the card is then blocked. An edge that has run throughout, on the same key file, is asked to pay with it.
Expected: only one of the two links succeeds, and the blocked card is declined.
Came: both succeed. The block reaches only the newer link, and the edge debits account 1 through the older one.
--control: the key is not changed.
"""

import signal
import subprocess

from _operating import CONTROL, Ledger, need, verdict
from lib import Iso, f7, give_up, key

FIRST, LAST = 5105105105105000, 5105105105105999
c = Ledger(card_key="card.key").up(1)
for account in (1, 2):
    c.cli("open", "--account", account, "--balance", 1000, "--currency", 978, check=True)
with open(c.dir + "/cards.csv", "w") as file:
    file.write("card,account\n" + "".join(f"{number},1\n" for number in range(FIRST, LAST + 1)))
importer = c.procs["import"] = subprocess.Popen([c.bin, "card", "import", file.name, "--rate", "100", "--cluster", c.file])
need("the import linked nothing", lambda: c.card(FIRST, "show").returncode == 0, 90)
c.sig("import", signal.SIGSTOP)
if not CONTROL:
    c.cli("card", "change-key", check=True)
if c.card(LAST, "show").returncode == 0:
    give_up("the import had ended")
codes = [c.card(LAST, "link", "--account", 2).returncode]
c.sig("import", signal.SIGCONT)
codes.append(importer.wait())
if c.card(LAST, "block").returncode:
    give_up("the card was not blocked")
code = Iso(c).ask("0200", {2: str(LAST), 3: "000000", 4: f"{300:012d}", 7: f7(), 11: "000001", 49: "978", 62: key() + "P01"})[39]
verdict(
    codes != [0, 0] and code != "00",
    f"`card link` and `card import` exit with {codes}, the blocked card gets the response code {code}, "
    f"and the balances are {[c.ask(3, 0, account)[2] for account in (1, 2)]}",
)
