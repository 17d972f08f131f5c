"""An edge that starts while one shard of four is down delays ISO 8583 payments of the healthy shards by 2 s (FAULT-7).

Steps: the shard that happens to store the card key's fingerprint is killed, and a second edge is started. A switch sends one message at a time,
to both edges in turn, for a card and an account that are on healthy shards.
Expected: both edges answer at once.
--control: a shard with no fingerprint is killed.
"""

import statistics
import time

from _card_issuer import WithCards, shard_of
from lib import Iso, give_up, key
from small_ledger import CONTROL, say, verdict

MESSAGES = 8

c = WithCards(shards=4).books()


def is_healthy(answer):
    return shard_of(answer) != dead


def pay(line):
    began = time.time()
    response = line.ask("0200", {2: card, 3: "000000", 4: "000000000001", 11: "000001", 49: "978", 62: key() + "P01"})
    if response[39] != "00":
        give_up(f"a payment got {response[39]}")
    return time.time() - began


needed = c.fingerprint_shards()
dead = min(set(range(4)) - needed) if CONTROL else min(needed)
account = next(n for n in range(1, 99) if is_healthy(c.ok("PUT", str(n), {"balance": "1000", "currency": 978})))
numbers = map(str, range(4111111111110000, 4111111111110099))
card = next(it for it in numbers if is_healthy(c.ok("POST", "/v1/cards", {"number": it, "account": str(account)})))
old = Iso(c, 0)
pay(old)
for replica in (0, 1):
    c.kill(f"r{replica}s{dead}")
c.start("edge1")
new = Iso(c, 1)
times = [(pay(old), pay(new)) for _ in range(MESSAGES)]
say("seconds at the old and the new edge:", [(round(a, 3), round(b, 3)) for a, b in times])
at_old, at_new = map(statistics.median, zip(*times))
verdict(at_new < at_old + 1, f"the median of {MESSAGES} payments was {at_old * 1000:.0f} ms at the old edge, and {at_new * 1000:.0f} ms at the new one")
