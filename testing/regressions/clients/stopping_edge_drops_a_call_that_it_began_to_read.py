"""On SIGTERM an edge hangs up on a call whose headers it has begun to read, if that is not the connection's first call.

Steps: on a kept-alive connection, make one call. Send the first half of a payment's headers, which the edge reads. Send SIGTERM, and 0.3 s later the rest.
Expected (HTTP-6): "it answers every call that it has begun to read".
Came: the connection is closed with no answer, and the log says that every request was answered. The payment is not made.
Control: the payment is its connection's first call, and is answered.
"""

import sys
import time

from lib import *

c = Cluster(sys.argv[1], 21000).up()
c.call("PUT", "1", {"balance": 1000})
s = socket.create_connection(("127.0.0.1", c.http()), 5)
if "--control" not in sys.argv:
    s.sendall(b"GET /v1/accounts/1 HTTP/1.1\r\nHost: localhost\r\n\r\n")
    s.recv(4096)
s.sendall(b"POST /v1/accounts/1/authorizations HTTP/1.1\r\nHost: localhost\r\n")
time.sleep(0.3)
c.sig("edge0", signal.SIGTERM)
time.sleep(0.3)
try:
    s.sendall(f'Content-Type: application/json\r\nIdempotency-Key: {key()}\r\nContent-Length: 12\r\n\r\n{{"amount":1}}'.encode())
    got = s.recv(4096)
except OSError:
    got = b""
print(f"the call got {got[:15].decode() or 'no answer'}, and the edge exited with {c.procs['edge0'].wait(20)}")
sys.exit(0 if got.startswith(b"HTTP/1.1 ") else 1)
