"""After a migration, a wrong card key links a blocked card again without its block, and the right key is then refused (CARD-2, CARD-5).

Steps: link and block a card with release 0.1, and migrate. Link that card with another key file, as one from a test system.
Expected: the link is refused, and the right key still shows the blocked card.
Came: exit code 0. Under the wrong key the card is not blocked, and the right key gets `wrong_card_key`.
The control first links that card again with the right key, which gives the ledger that key's fingerprint.
"""

import re
import subprocess
from pathlib import Path

from _common import CONTROL, NEW, OLDEST, Small, verdict
from lib import give_up, new_id

BLOCKED = "4111111111111111"


def card(number, key, *words):
    command = [c.bin, "card", *words, "--card-key", f"{c.dir}/{key}.key", "--cluster", c.file, "--deadline-ms", "20000"]
    run = subprocess.run(command, input=number, capture_output=True, text=True, timeout=90, check=False)
    print(*words, "with the", key, "key:", run.returncode, " ".join((run.stdout + run.stderr).split()))
    return run


if not OLDEST:
    give_up("it needs CLOCKWORK_C86CC828")
c = Small(OLDEST, 7000, voters=1, spares=1, crash_after=1000).up(0)
c.ask(16, new_id(), 1, 1000, bytes(8))
for name in "right", "wrong":
    c.cli("card", "new-key", f"{c.dir}/{name}.key", check=True)
if card(BLOCKED, "right", "link", "--account", "1").returncode or card(BLOCKED, "right", "block").returncode:
    give_up("the card was not linked and blocked")
c.kill_all()
c.bin, c.wire = NEW, None
c.cli_with(globals().get("MIGRATOR", NEW), "migrate", "--currency", 978, check=True)
c.text = Path(c.file).read_text()
c.voters = re.findall(r"^\[voters\.(\w+)\]", c.text, re.MULTILINE)
c.up(0).ask(3, 0, 1)
if CONTROL and "card_exists" not in card(BLOCKED, "right", "link", "--account", "1").stdout:
    give_up("the right key did not find the card")
linked = card(BLOCKED, "wrong", "link", "--account", "1").returncode
card(BLOCKED, "wrong", "show")
is_known = "is blocked" in card(BLOCKED, "right", "show").stdout
verdict(linked == 0 or not is_known, f"the link with a wrong key exits {linked}; the right key shows the block: {is_known}")
