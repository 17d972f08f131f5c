"""While one shard is down, a TLS edge refuses most of a caller's payments for the other shard, at 1,000 requests a second.

Steps: two shards behind a router, and a TLS edge. The holder `busy` sends 1,000 holds a second, half to each shard, in separate batches. The holder `modest` reads
a balance in each shard twice a second. Both replicas of shard 1 are killed. The answers for shard 0 are counted from 5 to 15 s after that.
Expected (FAULT-7: "A failed shard delays only its own accounts and the gateways on its node's router"): all are decided.
Came: most are 429 `overloaded`. The modest holder's wait for the dead shard is taken for crowding, and the busy one's requests that wait for that shard fill its share.
Control: the same shard is killed, and there is no second holder.
"""

import collections
import sys
import threading
import time

from lib import *

control = "--control" in sys.argv
c = Cluster(sys.argv[1], 21000, shards=2, routers=1, crash_after=1000)
for name in "busy", "modest":
    c.cli("certificate", "issue", name, check=True)
c.cli("certificate", "issue", "edge-1", "--role", "issuer", "--host", "localhost", check=True)
c.up(edge_options=["--tls", "--identity", c.dir + "/certificates/holders/edge-1.pem"])
accounts = {0: [], 1: []}
for account, answer in enumerate(Wire(c, "router0", "issuer").many([(16, new_id(), a, 10**9, bytes(8)) for a in range(2000)])):
    accounts[answer[1][1] >> 32].append(account)
contexts, idle = {}, collections.defaultdict(list)
for name in "busy", "modest":
    contexts[name] = ssl.create_default_context(cafile=c.dir + "/certificates/authorities.pem")
    contexts[name].load_cert_chain(f"{c.dir}/certificates/holders/{name}.pem")


def send(holder, requests, counts):
    try:
        h = idle[holder].pop()
    except IndexError:
        h = http.client.HTTPConnection("localhost")
        h.sock = contexts[holder].wrap_socket(socket.create_connection(("127.0.0.1", c.http()), 10), server_hostname="localhost")
        h.sock.setsockopt(6, socket.TCP_NODELAY, 1)
    h.request("POST", "/v1/batch", json.dumps({"requests": requests}), {"Content-Type": "application/json"})
    counts.extend(it["outcome"] for it in json.loads(h.getresponse().read())["answers"])
    idle[holder].append(h)


before, after, threads, began = [], [], [], time.time()
for tick in range(18 * 50):
    time.sleep(max(0, began + tick / 50 - time.time()))
    shard = tick % 2
    if tick == 3 * 50:
        c.kill("r0s1")
        c.kill("r1s1")
    holds = [
        {"kind": "place_hold", "account": accounts[shard][(tick * 10 + n) % 800], "id": key(), "amount": 1, "lifetime_seconds": 10} for n in range(20)
    ]
    calls = [("busy", holds, [] if shard else before if tick < 3 * 50 else after if tick >= 8 * 50 else [])]
    if not control and tick % 25 < 2:
        calls.append(("modest", [{"kind": "read", "account": accounts[shard][0]}], []))
    for call in calls:
        threads.append(threading.Thread(target=send, args=call))
        threads[-1].start()
for thread in threads:
    thread.join()
if set(before) != {"ok"}:
    give_up(f"before the failure shard 0 answered {collections.Counter(before)}")
print(f"with shard 1 down, the holds for shard 0 got {dict(collections.Counter(after))}")
sys.exit(0 if set(after) == {"ok"} else 1)
