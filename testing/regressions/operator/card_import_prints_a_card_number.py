"""`card import` prints a whole card number (CARD-2, SEC-7).

Steps: give `card import` a sound file whose lines end in CR, as a spreadsheet's "CSV (Macintosh)" has them, and to whose end an
editor has added one LF. Then give it one whose header has no line ending, as `printf 'card,account' > f; cat rows >> f` makes it.
Expected: whatever it makes of them, it prints no card's number.
Came: "error: the header on line 1 has no column `account`; if `account\\n4111111111111111` is that, rename it".
The control's files have one kind of line ending after every line.
"""

from _common import *

CARDS = ["4111111111111111", "5105105105105100"]
rows = [f"{card},1001" for card in CARDS]
files = ["card,account\r" + "\r".join(rows) + ("\r" if CONTROL else "\n"), "card,account" + "\n" * CONTROL + "\n".join(rows) + "\n"]
c = Small(NEW, 7000, voters=1, crash_after=400).up(0)
c.cli("open", "--account", 1001, "--balance", 1000, "--currency", 978, check=True)
c.cli("card", "new-key", c.dir + "/own.key", check=True)
leaks = []
for text in files:
    with open(c.dir + "/cards.csv", "w", newline="") as file:
        file.write(text)
    r = c.cli("card", "import", c.dir + "/cards.csv", "--card-key", c.dir + "/own.key")
    said = (r.stdout + r.stderr).strip()
    print(r.returncode, repr(said))
    leaks += [card for card in CARDS if card in said]
verdict(leaks, f"card import printed {len(leaks)} whole card numbers for {len(files)} files")
