"""An edge hangs up a healthy ISO 8583 link while 256 small HTTP calls with chunked bodies wait for the cluster.

Steps: both replicas are paused for 3 s. 300 HTTP connections each send one payment of 12 bytes, chunked, as Node.js and Java do by default.
The network then sends an 0800 on its link, which has no other message in flight.
Expected (ISO-11): it is answered, as release 0.3 does, and the link stays.
Came: the edge closes the link. Each chunked call counts as 512 KiB until it is answered, and without TLS all callers are one holder.
Control: the same calls have a Content-Length.
"""

import signal
import socket
import struct
import time

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import Iso, f7, key

c = Ledger(crash_after=5000, hung_after=10_000).up()
c.ask(*opening(1, 10_000))
need("the edge", lambda: c.call("GET", "1")["outcome"] == "ok")
link, echo = Iso(c), {7: f7(), 11: "000001", 70: "301"}
need("an echo", lambda: link.ask("0800", echo)[39] == "00")
body = 'Content-Length: 12\r\n\r\n{"amount":1}' if CONTROL else 'Transfer-Encoding: chunked\r\n\r\nc\r\n{"amount":1}\r\n0\r\n\r\n'
head = "POST /v1/accounts/1/authorizations HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
callers = [socket.create_connection(("127.0.0.1", c.http()), 10) for _ in range(300)]
for name in c.nodes:
    c.sig(name, signal.SIGSTOP)
for caller in callers:
    caller.sendall(f"{head}Idempotency-Key: {key()}\r\n{body}".encode())
time.sleep(0.2)
began = time.time()
try:
    code = link.ask("0800", echo)[39]
except (OSError, struct.error):
    code = None
verdict(code == "00", f"after {time.time() - began:.1f} s " + (f"the 0800 got {code}" if code else "the edge hung up the ISO 8583 link"))
