"""One gateway stops a shard's payments with plain requests that the router counts as the cheapest, and that take the ledger about 50 microseconds each.

Steps: the holder `flooder`, a gateway, gives one purchase 64 events. On one connection it then sends bursts of 300,000 plain authorizations (12 MB) under that purchase's ID, each burst
once the last is answered and 1.5 s have passed. They move no money, and take no memory for IDs. For 30 s the holder `gateway` pays 20 times a second on another account.
Expected (LIM-1; SECURITY.md "Callers that flood"): the flooder is refused beyond its share, and the modest sender's payments are decided.
Came: each burst is admitted whole, and takes the ledger about 14 s. Most of the modest sender's payments end as unknown.
Control: the purchase has no events, so the same bursts are plain retries.
"""

import collections
import concurrent.futures
import multiprocessing
import struct
import sys
import time

from lib import *

SECONDS, BURST = 30, 180
c = Cluster(sys.argv[1], 21000, crash_after=1000)
c.cli("certificate", "issue", "flooder", check=True)
c.up(edges=0)
for account in 1, 2:
    c.cli("open", "--account", account, "--balance", 10**9, "--currency", 978, check=True)


def flood():
    w, purchase = Wire(c, "r1s0", "flooder", timeout=60), new_id()
    if "--control" not in sys.argv:
        w.many([(56 + 64, purchase, 2, 1, struct.pack("<BHBBqQ", 1, 978, step, 1, 0, 0)) for step in range(1, 65)])
    burst = b"".join(message(b"".join(request(n * 1666 + tag, 1, purchase, 2, 1) for tag in range(1666))) for n in range(BURST))
    for _ in range(20):
        began, answered = time.time(), 0
        w.s.setblocking(False)
        sent, inbox = 0, b""
        while answered < BURST * 1666 and time.time() < began + 60:
            try:
                sent += w.s.send(burst[sent : sent + 65536]) if sent < len(burst) else 0
            except ssl.SSLWantWriteError:
                pass
            try:
                while data := w.s.recv(65536):
                    inbox += data
                return
            except ssl.SSLWantReadError:
                time.sleep(0 if sent < len(burst) else 0.005)
            while len(inbox) >= 4 and len(inbox) >= 4 + (length := struct.unpack_from("<I", inbox)[0]):
                answered += length // 31 if inbox[4] == 130 else 0
                inbox = inbox[4 + length :]
        print(f"a burst was answered in {time.time() - began:.1f} s", flush=True)
        time.sleep(1.5)


flooder = multiprocessing.Process(target=flood, daemon=True)
flooder.start()

import clockwork

client = clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file))


def pay():
    try:
        return str(client.authorize(1, clockwork.new_id(), 1).outcome)
    except clockwork.Refused as refusal:
        return str(refusal.outcome)
    except clockwork.Unknown:
        return "unknown"


with concurrent.futures.ThreadPoolExecutor(50) as pool:
    payments = [time.sleep(0.05) or pool.submit(pay) for _ in range(20 * SECONDS)]
flooder.kill()
outcomes = collections.Counter(it.result() for it in payments)
print(f"the modest sender's payments got {dict(outcomes)}")
sys.exit(0 if set(outcomes) == {"ok"} else 1)
