"""A Python program whose card key has become outdated calls a linked card unknown, and links it a second time (CARD-5, CARD-3, CARD-2).

The program read the key before `card change-key`, and uses `CardKey.card_id`, as cards.md allows for a key that has not been changed.
An edge has the same older file. A card is then linked to account 1 under the new key, and is blocked.

Expected: "a file that lacks one can neither link a card nor call one unknown": `wrong_card_key`.
Came: `read_card` is decided as `unknown_card`, and `link_card` gives the card to account 2. The blocked card then pays at that edge.
--control: the program asks `find_card` for the ID.
"""

import shutil
import subprocess
import sys
import time

import clockwork
from lib import Cluster, Iso, give_up, key

CONTROL = "--control" in sys.argv[2:]
c = Cluster(sys.argv[1], 21000)
for name in "card.key", "other.key":
    c.cli("card", "new-key", f"{c.dir}/{name}", check=True)
with open(c.file, "w") as file:
    file.write('card_key = "card.key"\n' + c.text)
c.up(edges=0)


def command(*words):
    run = subprocess.run([c.bin, "card", *words, "--cluster", c.file], input=NUMBER, text=True, capture_output=True, check=False)
    if run.returncode:
        give_up(run.stdout + run.stderr)


NUMBER, wrong = "4111111111111111", []
shutil.copy(c.dir + "/card.key", c.dir + "/other.key")
c.start("edge0", "--card-key", c.dir + "/other.key")
time.sleep(2)
card_key = clockwork.CardKey(c.dir + "/card.key")
client = clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, holder="issuer"))
for account in 1, 2:
    client.with_annotations(currency=978).open(account, clockwork.new_id(), 1000)
command("change-key")
command("link", "--account", "1")
command("block")

try:
    card = client.find_card(card_key, NUMBER).card_id if CONTROL else card_key.card_id(NUMBER)
    if not (read := client.read_card(card)):
        wrong.append(
            f"the linked card is {read.outcome}, and linking it to another account got {client.link_card(card, clockwork.new_id(), 2).outcome}"
        )
except (clockwork.Refused, ValueError) as refusal:
    print(refusal)
if Iso(c).ask("0200", {2: NUMBER, 3: "000000", 4: f"{100:012}", 49: "978", 62: key() + "P01"})[39] == "00":
    wrong.append(f"the blocked card paid, and the accounts have {[client.balance(account).balance for account in (1, 2)]}")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
