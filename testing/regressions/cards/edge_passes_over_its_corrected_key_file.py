"""An edge that was taken out for a wrong card key passes over the corrected file, is ready, and refuses cards again (CARD-4, HTTP-7). Not run on 0.3.

Steps: the shard with the key's fingerprint is down. An edge starts with a wrong key, misses 16 cards, and `/readyz` says so. The load balancer goes
on probing. The operator puts the right file in place 11 s later, and five cards keep coming.
Expected: the edge has reread the file, and serves the cards of the healthy shard.
Came: it is ready with the wrong key, and refuses them with 91 until it has missed 16 more.
Cause: the edge forgets the misses after 10 s, and took up an uncompared file only while it remembered them.
--control: the file is corrected at once.
"""

import http.client
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from books import Books
from lib import Iso, key
from small_ledger import CALM, CONTROL, SMALL, need, until, verdict

c = Books(shards=2, **SMALL, **CALM)
numbers = [str(4111111111110000 + n) for n in range(80)]
for account in range(1, 9):
    c.open(account)
for n, number in enumerate(numbers):
    c.ok("POST", "/v1/cards", {"number": number, "account": str(1 + n % 8)})
shard = next(int(it["place"]) >> 32 for it in c.feed() if "card" in it["kind"])
for replica in 0, 1:
    c.kill(f"r{replica}s{shard}")
c.cli("card", "new-key", c.dir + "/own.key", check=True)
c.start("edge1", "--card-key", c.dir + "/own.key", "--metrics", "127.0.0.1:7099")


def is_ready():
    link = http.client.HTTPConnection("127.0.0.1", 7099, timeout=5)
    try:
        link.request("GET", "/readyz")
        return link.getresponse().status == 200
    except OSError:
        return False


def approved(edge, cards):
    codes = ThreadPoolExecutor(80).map(
        lambda it: Iso(c, edge).ask(
            "0200", {2: it, 4: f"{1:012}", 49: "978", 62: key() + "P01"}
        )[39],
        cards,
    )
    return [card for card, code in zip(cards, codes) if code == "00"]


healthy = need("the first edge approves nothing", lambda: approved(0, numbers))[:5]
need("the edge is never ready", is_ready)
need("the edge stays ready", lambda: not approved(1, numbers) and not is_ready())
if not CONTROL:
    time.sleep(11)
    is_ready()
shutil.copy(c.dir + "/card.key", c.dir + "/own.key")
until(
    lambda: approved(1, healthy) == healthy, 20
)  # These are too few cards to make the key seem wrong again.
ready, served = is_ready(), approved(1, healthy)
verdict(
    served == healthy,
    f"with the right file the edge is {'' if ready else 'not '}ready, and approves {len(served)} of {len(healthy)} healthy cards",
)
