"""A batch records its exceptions one after another, so in an outage its answer takes 2 s for each, and a stopping edge drops it.

Steps: two shards behind a router, and an edge with a gateway's certificate. Shard 1 is down. One batch has a payment for shard 0, and 12 advices of refunds for shard 1,
which a gateway may not send. One second later the edge gets SIGTERM.
Expected (HTTP-1, HTTP-6): the batch is answered in about 2 s, or 4 with the exceptions, and in any case before the edge exits.
Came: the answer would take 24 s (33 minutes for 1,000). The edge hangs up after 15 s. The payment was made, and its caller never hears of it.
Control: the advices are of payments, so the edge records no exception.
"""

import sys
import threading
import time

from lib import *

c = Cluster(sys.argv[1], 21000, shards=2, routers=1, crash_after=1000)
c.up(edge_options=["--identity", c.dir + "/certificates/holders/gateway.pem"])
of_shard = {
    answer[1][1] >> 32: a
    for a, answer in enumerate(Wire(c, "router0", "issuer").many([(16 + 64, new_id(), a, 1000, struct.pack("<BHq", 1, 978, 0)) for a in range(40)]))
}
c.kill("r0s1")
c.kill("r1s1")
time.sleep(3)
requests = [{"kind": "authorize", "account": of_shard[0], "id": key(), "amount": 100}] + [
    {
        "kind": "event",
        "account": of_shard[1],
        "id": key(),
        "step": "P01",
        "class": "advice",
        "amount": 5,
        "currency": 978,
        "refund": "--control" not in sys.argv,
    }
    for _ in range(12)
]
h, began = http.client.HTTPConnection("127.0.0.1", c.http(), timeout=60), time.time()
h.request("POST", "/v1/batch", json.dumps({"requests": requests}), {"Content-Type": "application/json"})
threading.Timer(1, c.sig, ("edge0", signal.SIGTERM)).start()
try:
    got = json.loads(h.getresponse().read())["answers"][0]["outcome"]
except (OSError, http.client.HTTPException):
    got = None
took = time.time() - began
print(f"after {took:.1f} s the batch's payment got {got or 'no answer'}; its account has {Wire(c, 'router0').one(3, 0, of_shard[0])[2]} of 1000")
sys.exit(0 if got and took < 6 else 1)
