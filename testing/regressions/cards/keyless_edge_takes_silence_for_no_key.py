"""An edge without a card key must store no card's number while the shard with the key's fingerprint is down.

Steps: two shards, and an edge without a key. The cluster then gets a key. One shard is killed, and cards pay. This is tried for each shard.
Expected (CARD-1): no number is in the feed.
"""

import time

from _operating import Ledger, verdict
from lib import Iso, f7, key

c = Ledger(shards=2).up(edges=2).whole()
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.card(4111111111111111, "link", "--account", 1, "--card-key", c.dir + "/card.key").check_returncode()
numbers = ["4111111111111111", "5555555555554444", "4012888888881881", "4242424242424242", "5105105105105100", "4000056655665556"]
for shard in 0, 1:
    victims, link = [f"r0s{shard}", f"r1s{shard}"], Iso(c, shard)
    for name in victims:
        c.kill(name)
    time.sleep(1)
    for number in numbers:
        link.ask("0200", {2: number, 3: "000000", 4: f"{5:012}", 7: f7(), 11: "000001", 49: "978", 62: key() + "P01"})
    for name in victims:
        c.start(name)
    c.whole()
feed = repr(c.feed())
leaked = sum(number in feed for number in numbers)
verdict(not leaked, f"{leaked} card numbers are in the feed")
