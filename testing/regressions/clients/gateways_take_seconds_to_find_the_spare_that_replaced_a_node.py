"""Gateways refuse payments for seconds after one crash of a whole shard, as they are slow to find its other replica (FAULT-3, SPARE-5).

Steps: a cluster has one shard, no routers, and spares for later splits. r1s0 dies, and a spare takes its place, so the shard is whole again.
Then r0s0 dies. The shard fails over at once, and three edges are each asked for a payment.
Expected: all payments are decided, as after the first crash.
--drain: r0s0 is drained instead, which may refuse nothing (CHG-1).
--control: r0s0 is the first to go.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, PatientWire, give_up, new_id, until

SPARES, EDGES = 11, 3
CREDIT, OPEN, OK = 2, 16, 1
SMALL = {
    "witness_bytes": "16MiB",
    "log_bytes": "8MiB",
    "frame_bytes": "64KiB",
    "reserve_disk": "false",
    "touch_id_memory": "false",
}
CALM = {"crash_after": 300, "evict_slow_replicas": "false"}
c = Cluster(
    sys.argv[1],
    7000,
    spares=SPARES,
    voters=3,
    replace_after_millis=2000,
    **SMALL,
    **CALM,
).up(EDGES)


def pay(edge: int) -> tuple[str, float]:
    began = time.monotonic()
    answer = c.call("POST", "1/authorizations", {"amount": "1"}, e=edge)
    return answer["outcome"], round(time.monotonic() - began, 2)


def is_replaced() -> bool:
    shard = c.status()["shards"][0]
    return bool(shard["replacements"]) and len(shard["members"]) == len(c.nodes) and not shard["witnesses"] and not shard["retired"]


PatientWire(c, "r0s0", "issuer").one(OPEN, new_id(), 1, 1000, bytes(8))
if not all(until(lambda edge=edge: pay(edge)[0] == "ok", 30) for edge in range(EDGES)):
    give_up("the edges do not serve")
if "--control" not in sys.argv:
    c.kill("r1s0")
    if not until(is_replaced, 60):
        give_up("no spare took the place of r1s0")
[other] = set(c.status()["shards"][0]["members"]) - {"r0s0"}
direct = PatientWire(c, other, "issuer")

if "--drain" in sys.argv:
    c.cli("drain", "r0s0", check=True)
else:
    c.kill("r0s0")
killed = time.monotonic()
with ThreadPoolExecutor() as pool:
    payments = pool.map(pay, range(EDGES))
    is_served, failover = (
        direct.one(CREDIT, new_id(), 1, 1)[0] == OK,
        time.monotonic() - killed,
    )
    outcomes = list(payments)
if not is_served or failover > 1:
    give_up(f"the shard itself took {failover:.2f} s to fail over")
print(f"{other} decided a request {failover:.2f} s after r0s0 went; the edges' outcomes and seconds were {outcomes}")
sys.exit(any(outcome != "ok" for outcome, _ in outcomes))
