"""A shard must serve through one crash, and its node must come back, although host names take some seconds to look up (FAULT-3, SPARE-2).

Steps: the hosts have names, as in deploy.md, and resolv.conf lists two name servers. The first falls silent, so every lookup succeeds
after glibc's usual 5 s. The network drops everything for 3 s, and 30 s later r0s0 is killed. With --restart, r0s0 is only killed and started again.
Expected: within 60 s payments are approved, and with --restart r0s0 serves within 100 s.
Came: no node ever connects to a voter again, so every payment is refused. With --restart, r0s0 stays out.
The control keeps both name servers. They are the script's own, on loopback, and resolv.conf is changed only in its own mount namespace.
"""

import socket
import subprocess
import sys
import threading
import time

from _common import *

servers, silent = ["127.0.0.53", "127.0.0.54"], set()
own_host_names(servers)
hosts = {"a.test": "127.0.0.10", "b.test": "127.0.0.11", "c.test": "127.0.0.100"}


def serve(port):
    while True:
        query, asker = port.recvfrom(512)
        end = query.index(0, 12)
        ip = hosts.get(query[13:14].decode() + ".test")
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(ip) if ip and query[end + 2] == 1 else b""
        if port.getsockname()[0] not in silent:
            port.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, bool(record), 0, 0) + query[12 : end + 5] + record, asker)


for server in servers:
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind((server, 53))
    threading.Thread(target=serve, args=[port], daemon=True).start()
c = Named(hosts, replace_after_millis=600_000).up()
pay = lambda: c.call("POST", "1/authorizations", {"amount": "1"}).get("outcome")
c.call("PUT", "1", {"balance": "500000"})
pay() == "ok" or give_up("no payment was approved")
if not CONTROL:
    silent.add(servers[0])
began = time.time()
socket.gethostbyname("b.test") == hosts["b.test"] or give_up("names do not resolve")
lookup = time.time() - began
restarts = "--restart" in sys.argv
if not restarts:
    subprocess.run(["nft", "add table inet outage; add chain inet outage in { type filter hook input priority 0; policy drop; }"], check=True)
    time.sleep(3)
    subprocess.run(["nft", "delete table inet outage"], check=True)
    time.sleep(30)
c.kill("r0s0")
if restarts:
    c.start("r0s0")
began = time.time()
held = until(lambda: pay() == "ok" and (c.ready("r0s0") or not restarts), 100 if restarts else 60)
print(c.log("r0s0" if restarts else "r1s0")[-500:])
verdict(
    held,
    f"a lookup takes {lookup:.1f} s; {time.time() - began:.0f} s after the crash a payment is {pay()}, and these serve: {list(filter(c.ready, c.nodes))}",
)
