"""FAULT-7: a failed shard stops or delays only its own accounts.

Steps: two shards of two replicas, and an edge for each home. r1s0 dies and the spare replaces it, so that shard 0 has two replicas
again. Shard 1's machines are then cut off from the other servers. The edges still reach every process, and shard 0 serves.
Expected: every edge gets a payment on an account of shard 0 decided, within five tries of 2 s. `--control` leaves r1s0 alive.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from small_ledger import CONTROL, Ledger, give_up, key, need, say, verdict

c = Ledger(shards=2, replace_after_millis=3000, crash_after=1000, evict_slow_replicas="false").up(0)
account = next(n for n in range(1, 99) if c.open(n, 10**6)[1][1] >> 32 == 0)
c.whole()
if not CONTROL:
    c.kill("r1s0")
    need("r1s0 was not replaced", lambda: c.ready("spare0") and any((it["name"], it["state"]) == ("spare0", "serving") for it in c.status()["nodes"]), 60)
for e in range(4):
    c.start(f"edge{e}")


def pay(e):
    outcomes = []
    while len(outcomes) < 5 and "ok" not in outcomes:
        outcomes.append(c.call("POST", f"{account}/authorizations", {"amount": "1"}, key(), e)["outcome"])
    return outcomes


def hosts(names):
    return "{" + ",".join(c.address(n, "metrics")[0] for n in names) + "}"


def through_every_edge():
    with ThreadPoolExecutor(4) as pool:
        return {f"edge{e}": outcomes for e, outcomes in enumerate(pool.map(pay, range(4)))}


time.sleep(2)
if any("ok" not in it for it in through_every_edge().values()):
    give_up("an edge did not serve before the cut")
one, rest = hosts(["r0s1", "r1s1"]), hosts(["r0s0", "r1s0", "spare0", *c.voters])
rules = f"""table ip cut {{
    chain in {{
        type filter hook input priority 0
        ip saddr {one} ip daddr {rest} drop
        ip saddr {rest} ip daddr {one} drop
    }}
}}"""
subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
time.sleep(2)
got = through_every_edge()
say(got)
if not c.pay(account, 1, via=["r0s0"]):
    give_up("shard 0 itself does not serve")
stopped = [name for name, outcomes in got.items() if "ok" not in outcomes]
verdict(not stopped, f"while shard 1 was cut off and shard 0 served, the edges that got no decision for shard 0 in 10 s were: {stopped or 'none'}")
