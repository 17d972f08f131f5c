"""While one shard is down, an ISO 8583 connection's payments on the healthy shard wait for many seconds (FAULT-7).

Steps: two shards. Both replicas of shard 1 are killed. A switch has a burst of 4,096 sales for an account on shard 1, and then one sale by a card whose link
and account are on shard 0. It sends them on one connection, with at most 1,024 in flight.
Expected: "A failed shard stops or delays only its own accounts", so the last sale is approved within 4 s, which is twice a message's deadline.
--control: no shard fails.
"""

import socket
import struct
import time

from _card_issuer import WithCards, shard_of
from lib import Iso, give_up, key
from small_ledger import CONTROL, verdict

BURST, IN_FLIGHT = 4_096, 1_024


def card_on(shard):
    """A card that is linked on shard 0, to an account on this shard."""
    account = next(n for n in range(1, 99) if shard_of(c.call("GET", str(n))) == shard)
    c.open_in_euros(account)
    numbers = (str(4111111111110000 + 100 * shard + n) for n in range(99))
    return next(it for it in numbers if shard_of(c.ok("POST", "/v1/cards", {"number": it, "account": str(account)})) == 0)


def sale(number):
    bitmap = sum(1 << 64 - field for field in (2, 4, 49, 62))
    body = f"0200{bitmap:016X}16{number}{1:012}978035{key()}P01".encode()
    return struct.pack(">H", len(body)) + body


def response():
    return responses.read(struct.unpack(">H", responses.read(2))[0]).decode()


c = WithCards(shards=2).books()
healthy, other = card_on(0), card_on(1)
if Iso(c).ask("0200", {2: healthy, 4: f"{1:012}", 49: "978", 62: key() + "P01"})[39] != "00":
    give_up("the first sale was not approved")
for node in () if CONTROL else ("r0s1", "r1s1"):
    c.kill(node)
line, began = socket.create_connection(("127.0.0.1", c.http() + 1), 60), time.time()
responses = line.makefile("rb")
for sent, number in enumerate([other] * BURST + [healthy]):
    if sent >= IN_FLIGHT:
        response()
    line.sendall(sale(number))
last = next(it for it in (response() for _ in range(IN_FLIGHT)) if it[22:38] == healthy)
waited, code = time.time() - began, last[56:58]
verdict(waited < 4 and code == "00", f"the healthy shard's sale got {code} after {waited:.2f} s")
