"""One gateway must not stop a shard with events that each make the ledger read a long record, however it paces them (LIM-1).

Steps: the holder `flooder` gives a hold 63 captures. It sends 40,000 conflicting events under its ID, pauses, and does so again: in turn all at
once, and 64 in each millisecond, which is what a slot allows. For 20 s the holder `gateway` pays 20 times a second on another account.
Expected: all those payments are approved.
Control: the hold has no captures.
"""
import collections
import concurrent.futures
import contextlib
import multiprocessing
import ssl
import struct
import sys
import time

import clockwork
from lib import Cluster, Wire, give_up, message, new_id, request

c = Cluster(sys.argv[1], 21000, crash_after=1000)
c.cli("certificate", "issue", "flooder", check=True)
c.up(edges=0)
for account in 1, 2:
    c.cli("open", "--account", account, "--balance", 10**9, "--currency", 978, check=True)


def flood():
    w, hold = Wire(c, "r1s0", "flooder", timeout=60), new_id()
    w.many([(6, hold, 2, 10**6, struct.pack("<I", 3_600_000))])
    if "--control" not in sys.argv:
        w.many([(9, new_id(), 2, 1, hold.to_bytes(16, "little")) for _ in range(63)])
    events = message(b"".join(request(tag, 56 + 64, hold, 2, 2, struct.pack("<BHBBqQ", 1, 978, 1, 1, 0, 0)) for tag in range(64)))

    def pause(seconds):
        time.sleep(seconds)
        w.s.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            while w.s.recv(65536):
                pass
        w.s.setblocking(True)

    for gap in [0, 0.001] * 10:
        for _ in range(625):
            w.s.sendall(events)
            pause(gap)
        pause(4)


def pay():
    began = time.time()
    try:
        outcome = str(client.authorize(1, clockwork.new_id(), 1).outcome)
    except clockwork.Error as error:
        outcome = type(error).__name__
    return outcome, time.time() - began


flooder = multiprocessing.Process(target=flood, daemon=True)
flooder.start()
client = clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file))
with concurrent.futures.ThreadPoolExecutor(50) as pool:
    payments = [time.sleep(0.05) or pool.submit(pay) for _ in range(400)]
if not flooder.is_alive():
    give_up("the flood has ended early")
flooder.kill()
outcomes = collections.Counter(it.result()[0] for it in payments)
print(f"the modest sender's payments got {dict(outcomes)}, and the slowest took {max(it.result()[1] for it in payments):.2f} s")
sys.exit(0 if set(outcomes) == {"ok"} else 1)
