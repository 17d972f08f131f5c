"""Cards that were linked from Python leave no fingerprint, so a wholly wrong card key is taken for the cluster's (CARD-5, CARD-3, CARD-2).

A new cluster's card is linked and blocked from Python, as cards.md describes. An edge is then started with a wrong key file.

Expected: that edge does not start.
Came: it starts, and calls the card unknown. The issuer links the card again there, and the blocked card pays.
From then on the cluster takes the right key for the wrong one, and no edge starts with it.
--control: the card is linked with `clockwork card link`.
"""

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


def starts(edge, *options):
    c.start(edge, *options)
    time.sleep(3)
    return c.procs[edge].poll() is None


def pay():
    return Iso(c).ask("0200", {2: NUMBER, 3: "000000", 4: f"{100:012}", 49: "978", 62: key() + "P01"})[39]


NUMBER, wrong = "4111111111111111", []
client = clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, holder="issuer"))
client.with_annotations(currency=978).open(1, clockwork.new_id(), 1000)
card = client.find_card(clockwork.CardKey(c.dir + "/card.key"), NUMBER).card_id
if CONTROL:
    subprocess.run([c.bin, "card", "link", "--account", "1", "--cluster", c.file], input=NUMBER, text=True, capture_output=True, check=False)
else:
    client.link_card(card, clockwork.new_id(), 1)
if not client.block_card(card, clockwork.new_id()):
    give_up("the card was not linked")

if starts("edge0", "--card-key", c.dir + "/other.key"):
    wrong.append(f"an edge started with a wholly wrong key, and gave a linked card {pay()}")
    linked = c.call("POST", "/v1/cards", {"number": NUMBER, "account": "1"})["outcome"]
    wrong.append(f"linking it again got {linked}, and the blocked card's payment then got {pay()}")
if not starts("edge1"):
    wrong.append("an edge with the right key does not start")
print("BUG: " + "; ".join(wrong) if wrong else "held")
sys.exit(bool(wrong))
