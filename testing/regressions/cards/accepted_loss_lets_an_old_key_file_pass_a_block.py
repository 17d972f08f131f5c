"""After an accepted loss on another shard, an outdated key file calls a blocked card unknown, links it again and pays (CARD-5, CARD-3, CHG-7).

Steps: in a cluster of two shards, the key is changed, and cards are linked and blocked under the new key. The shard that has the new key's
fingerprint then loses its latest answers by `accept-loss`. A card whose link and block are on the other shard is looked up with the key
file from before the change. `card import` is repeated with that file, as after any loss, and an edge with that file is asked to pay.
Expected: `wrong_card_key` each time.
Came: the card is unknown, it is linked a second time, and the payment with the blocked card is approved.
--control: the shard's replica returns with its folder, so nothing is lost.
"""

import json
import shutil
import time

from _operating import CONTROL, Ledger, need, verdict, words
from lib import Iso, f7, give_up, key

c = Ledger(shards=2, card_key="card.key", replace_after_millis=3_600_000).up(0).whole()
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
c.card(4111111111111111, "link", "--account", 1)
outdated = shutil.copy(c.dir + "/card.key", c.dir + "/outdated.key")
# The second fingerprint is the link of this card.
shard = c.ask(45, 0, 0xC10CC4AD4E9F1A01, 0, (0x63617264206B6579).to_bytes(8, "little"))[1][1] >> 32
c.kill(f"r1s{shard}")
c.cli("card", "change-key", check=True)
for number in range(5105105105105100, 5105105105105140):
    c.card(number, "link", "--account", 1)
    if c.card(number, "block").returncode:
        give_up("a card was not blocked")
    if int(c.feed()[-1]["place"]) >> 32 != shard:
        break
c.kill(f"r0s{shard}")
c.kill("spare0")
shutil.rmtree(c.dir + "/spare0")
for name in ["spare0", f"r1s{shard}"] + [f"r0s{shard}"] * CONTROL:
    c.start(name)
if not CONTROL:
    need("no loss was accepted", lambda: c.cli("recover", "accept-loss", "--shard", shard, "--lose-acknowledged-answers").returncode == 0)
c.settle([(3, 0, account) for account in range(40)])
if "blocked" not in words(c.card(number, "show")):
    give_up("the block is gone")
shown = words(c.card(number, "show", "--card-key", outdated))
with open(c.dir + "/cards.csv", "w") as file:
    file.write(f"card,account\n{number},1\n")
run = c.run("card", "import", c.dir + "/cards.csv", "--card-key", outdated, "--json")
linked = json.loads(run.stdout)["linked"] if run.returncode == 0 else 0
c.start("edge0", "--card-key", outdated)
time.sleep(2)
code = Iso(c).ask("0200", {2: str(number), 3: "000000", 4: f"{300:012d}", 7: f7(), 11: "000001", 49: "978", 62: key() + "P01"})[39]
verdict(
    "wrong_card_key" in shown and not linked and code != "00",
    f'with the outdated file, `card show` says "{shown[:40]}", {linked} card is linked again, and the blocked card gets the response code {code}',
)
