"""An edge with the right card key that starts while one shard is down is never ready, although it serves the other shards.

Steps: two shards and a card key. Both replicas of one shard are killed, and an HTTP edge is started. This is tried for each shard.
Expected: `/readyz` is 200, as in release 0.3 and as at an edge that was running, so that a load balancer sends it the other shard's payments.
Came: 503, "the card key has not been compared", until the shard is back.
Control: the edge starts before the shard fails.
"""

import http.client
import time

from _operating import CONTROL, Ledger, opening, until, verdict

c = Ledger(shards=2, card_key="card.key")
c.cli("card", "new-key", c.dir + "/card.key")
c.up(edges=0).whole()
c.settle([opening(n, 1000) for n in range(1, 9)])
c.card(4111111111111111, "link", "--account", 1).check_returncode()


def readiness():
    link = http.client.HTTPConnection("127.0.0.1", 7099, timeout=2)
    try:
        link.request("GET", "/readyz")
        reply = link.getresponse()
        return reply.status, reply.read().decode()
    except OSError:
        return 0, ""


def start_edge():
    c.start("edge0", "--metrics", "127.0.0.1:7099", waits=False)
    until(lambda: readiness()[0] == 200, 12)


seen = []
for shard in 0, 1:
    victims = [f"r0s{shard}", f"r1s{shard}"]
    if CONTROL:
        start_edge()
    for name in victims:
        c.kill(name)
    time.sleep(2)
    if not CONTROL:
        start_edge()
    reads = c.call("POST", "/v1/batch", {"requests": [{"kind": "read", "account": n} for n in range(1, 9)]})
    seen.append(readiness())
    print(f"without shard {shard}:", seen[-1], [it["outcome"] for it in reads["answers"]])
    c.kill("edge0")
    for name in victims:
        c.start(name)
    c.whole()
verdict(all(status == 200 for status, _ in seen), f"/readyz gave {seen}")
