"""After a second restore, to a later moment of the same backup, a reader of the feed that does as its error says is left with a gap (FEED-6).

Steps: two payments are made, and the moment between them is restored. The reader undoes the second, and goes on in that cluster. The
operator then finds that the moment was too early, and restores one after both payments. The reader goes on `--after` its bookmark.
Expected: "an error and never a gap", which says what to undo, or else to read again and compare.
Came: it is told to undo what it has after the later moment, and to start from the oldest position. It never gets the second payment again.
That needs the third cluster's slots to lie beyond the second's, which is a matter of their random IDs, so the script tries until they do.
Control: the second restore takes the same moment as the first.
"""

import json
import re

from small_ledger import CALM, CONTROL, Ledger, give_up, need, say, verdict, words

old = Ledger(**CALM).up(0)
early, late = old.dir + "/early", old.dir + "/late"
old.open(1, 10_000)
old.pay(1, 100)
old.cli("backup", "--to", early, check=True)
old.pay(1, 700)
old.cli("backup", "--to", late, check=True)
records = old.feed()
old.kill_all()


def restore(backup):
    new = Ledger(init=False, **CALM)
    new.cli("restore", "--from", backup, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    need("the configuration", lambda: new.cli("restore", "--from", backup, "--configuration").returncode == 0)
    for name in new.nodes + new.spares:
        new.start(name)
    return new, (new.pay(1, 1, seconds=40) or give_up("the restored cluster does not serve"))[1][0]


def go_on(c):
    """Step 8 of the manual's restore. None if the error names no slot, and so leaves the reader to compare everything."""
    error = words(c.run("feed", "--after", records[-1]["bookmark"], "--until-now"))
    if told := re.search(r"undo what you took from the old feed after that slot", error) and re.search(r"at slot (\d+)", error):
        return [it for it in records if int(it["slot"]) <= int(told[1])] + c.feed("oldest")
    return None


for _ in range(12):
    second, its_slot = restore(early)
    followed = go_on(second) or give_up("the reader was not told what to undo")
    second.kill_all()
    third, slot = restore(early if CONTROL else late)
    if slot > its_slot:
        break
    third.kill_all()
else:
    give_up("the third cluster's slots were never the later ones")
records = followed
if (records := go_on(third)) is None:
    verdict(True, "the reader was told to compare")
say(json.dumps([it["posted_change"] for it in records]))
total, balance = sum(it["posted_change"] for it in records), third.balance(1)
verdict(total == balance, f"the reader's changes sum to {total}, and the account has {balance}")
